# Tests that went by the clock, and how bugs are pinned

[The last entry](one-disk-for-all-tests.md) left six tests that depend on time, and one effect with no cause. I looked for the cause of each. The machine had a load of 60 to 160 throughout.

## Each test

| Test | Cause | What was done |
|---|---|---|
| Any that reads `Background::events` late, such as `every_validator_changes_its_key_under_load` | The 120 s for the events to come began when the reader was made, so the whole test had to fit into them. | Only the time spent reading counts. Every other step has its own 120 s, as in all other tests. A checker (a model) rightly calls this looser: the test as a whole has no limit now. It never meant to judge that. |
| `no_device_calls_a_bill_unpaid…` | Ten seconds into an outage no archive shows a wallet's payments, and the test needs them to. | If the archives had stopped answering, it requires that the wallet claimed nothing, and sets the outage up again. My first version let such a run say anything, which a checker (a model) caught. |
| `reads_that_come_together…` | It slept for a second, for earlier polls to arrive. | It makes one more read. Each archive has one poll at a time, so none is on its way after that. |
| The SDK's "fetches the next allowance…" | The bank had 2 s to answer. | It waits for the answer, and then for the same 2 s, in which a second request would still show. It no longer limits how soon the bank is asked. |
| The SDK's "gets a turn from a device that pays faster than it reads", which failed here | A late wallet posts its payment to an archive, and the mock archive parsed that body as JSON. | Three mocks that did so now take such a request. |
| The black box's `the_liars_were_heard`, which failed here at a load of 470 | The recorder plays the lying gateways, and was 1.5 s late. The wallet rightly paid through an archive, and so never met the lie. | The check is unchanged. The recorder pays up to two more bills, until the lie has been told. |
| The archive's `a_fresh_feed_tells_of_each_payment…`, which is new, and failed here and in 7 more runs of 60 | It took bundles to be stored in the order of their stamps, but their bodies come from several validators at once. | It waits for the first to be stored before it stamps the others, and passed 60 of 60. |
| `the_next_allowance_is_fetched…` | **A stall of a second makes a payment late, and a late wallet asked the archives.** Stopping the test's process at random for 10 ms to 1.2 s failed it in 9 runs of 120, each with 4 to 6 questions to the archive. | The test is right, and is unchanged. The cause is the product's, and belongs to [the retry rule](../overload/one-retry-rule.md). It is still there: under the new rule 20 runs of 120 failed so. |
| `migrate` within 120 s | It makes 528 syncs in a row, for a whole network's folders. | Unchanged. It fails only once a sync takes 227 ms, which took 70 networks on one disk. |

Stopping and continuing a test's process at random found that cause in two minutes. It suits any test that runs in one process.

## Why the recorder fell behind is still unknown

Both of my guesses were wrong.

| Guess | Trial | Result |
|---|---|---|
| Slow syncs make the nodes late, and the recorder then has more to do. | The record `orders`, with every sync delayed by 125 to 375 ms | The recorder was at most 37 ms late, and its loop idled for two thirds of the time. |
| Its own appends and new files wait for a saturated disk. | A loop that appends, beside 1,000 threads that sync | The slowest of 3,108 appends took 3 ms. |

The disk was not the one on which it happened, so the second trial proves less than the first. What is left is a want of CPU, which the cap of about twelve networks also prevents.

## Pinning

Most open bugs were found by scripts that run the real programs. Those are in [`pinned/`](../../pinned) as their finders wrote them, and a test checks that the README's known issues name exactly those.

The whole test does not run them. They take about 25 minutes one after another, many judge time, and several make heavy loads. With a strict verdict they would be the next flaky tests, and with none they would only slow the others.

A script that passes may not have tried anything. After give-ups changed from labels to references, two scripts about give-ups passed because every give-up was refused. They were adapted, and show their bugs again.
Those of the fixed bugs that needed a change are in [a patch](adapted-find-scripts.patch).
