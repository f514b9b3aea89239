# A review of cold storage, handovers, limits and faster tills

A reviewer (a model) that wrote none of it read the changes after `82b76446`, looking for a wrong answer, lost or doubled money, a lost receipt, a leak, or older data that no longer opens.
This was mostly reading, with three small experiments in the SDK and one on an archive. Nothing ran under load, and no Rust test was run for it.

## Finds

| Find | How it was shown | What was done |
|---|---|---|
| **A lying delivery node could make an SDK till miss that a sale was paid.** A brief expiry also says that nothing has paid the label, but it has no date. A node that had seen the question once could bring the old statements after another request had paid the sale. A till that had been closed meanwhile then said `expired`, without `isSalePaid`. | A test in which a till that is not abreast counts a node's statement. It failed. The whole story was not run. | The SDK now asks a node only while it is abreast, as the Rust till did already. |
| **D48 was no longer true.** `audit --save-cut` and `--since` hold every undecided payment in memory, and one liar can add to those without end by stamping payments that are dated far ahead. | By reading `log/period.rs`. An audit with neither option still sorts them on disk. | The row and the changelog say so, and it is a known issue. The liar's yes cannot simply be dropped, since a later quorum may need it. |
| **The test of the SDK's backlog had stopped looking at votes.** | A planted mistake, by which a restarted till checks only the payer's and the bank's signatures, passed its assertion. | It now also requires every vote's signature, and fails with that mistake. |
| A till whose folder is in memory saves without a hand-over between threads. The lab's tills take that path, and no till on a disk does. | By reading. | [The lab's page](../../docs/lab.md) says so. |
| A known issue about a bank's hanging backup had been fixed. | The changelog, and [the trial](../archives/cold-storage.md#measured). | Removed. |

## Read, with no find

| What | Why it holds, as far as reading shows |
|---|---|
| Orders in memory | The coming count is noted under SQLite's write lock, before the commit, so it never goes back. A crash at any step leaves the two counts unequal, which only costs a read. A note of 12 bytes and a database with larger pages open as before. |
| Fewer notes of progress | A lost note repeats work that was already safe to repeat. Only the queue of pay-backs waits, and nothing restarts that one from 0. |
| Surveys for late sales, and the SDK's shared list of pay-backs | Each needs fresh lists from a majority, is no older than its caller, and falls back to a search. Both count pending pay-backs as a reason to ask. |
| The SDK's caches | A remembered signature is matched on key, label, hash and signature, and nothing is judged on trust. `readAgain` reads a line under its checksum, and gave what verifying gives for all 18 receipts of the vectors. |
| The validator's batches and hashing | They change how many bundles are checked together, and not which. The allowance's fingerprint covers what it did. The path from entry to signature is unchanged. Only the lab calls `Vote::share_checks`. |
| Cold storage | A restored journal is marked as refilling, like an empty one. A failed read gives an error or a more cautious answer, and no place was found where it gives an absence. The readers of logs that were looked at do not take a short page for the end. |
| Handovers, returns and the limit on outflow | The bequest is written only after a start's own checks. A return is a payment on the customer's line. Every replay reads an entry that has all the buckets. |
| Notices of an outage | They change only when copies leave, need a majority, and count only from the payment's date. |
| Older data | Payloads, amendments and network ids without the new parts keep their bytes. A bank's books gain their rows from the journal. |

## A restore with objects missing

An archive that starts from cold storage checks that its index's pieces are there, and not its old periods'. To see what it then says, the sample that `71bb985d` stored was moved to cold storage, with periods and checkpoints of 8 KiB.
One archive then lost its disk, and the two oldest of its 17 objects, about 1 MB. It was asked 13 questions about old payments, lists, feeds and a log, in a debug build on a busy machine.

- **It denied nothing.** Twelve got 503 `damaged`. The feed of exceptions had a horizon until the other archives were back. What it answered later was as before.
- `/ready` gave 200 once it had copied another archive, while those twelve still failed. Only `tallyline_archive_damaged` showed the loss.
- Mending took between 105 and 120 s, in one run. At 150 s a split payment's status, two lists of incoming payments and a feed still failed. The cause of neither was traced. Outcomes have no copy elsewhere, which may explain the second.
- With the usual checkpoints it salvaged its journal instead, and answered every question. It was still not ready after 40 s, since it could not read part of the old journal.

## Left as they are

- A closed network's validators showed anyone each bank's outflow in the last hour, to a tenth of its limit. That was [fixed later](../protocol/outflow-limit.md#who-sees-a-bucket).
- A return takes the payment's next refund number. A shop that later asks for that number, with the same amount, is given the bank's payment, and with another amount is refused.
- Whoever can change a saved cut can also make its checksum, and so drop a payment from the next period. The manual says to start only from one's own.

## Tests that changed

Changes of a name, an import, a new field or a new case alone are left out.

| Test | Change | As strict? |
|---|---|---|
| The SDK's "gives a caller who is far behind…" | It counted checks of any signature, and then only the payer's. | It was not. It is now stricter than at first, since the bank's pay-backs could satisfy the count. |
| `a_payment_whose_holder_keeps_it…`, in Rust and the SDK | 4 s after an outage became as long again and 4 s. | **No.** The promise is weaker, as the changelog says. |
| `through_ten_minutes_of_outage…`, `a_wallet_that_finds_no_seat…`, `one_gateway_s_word…`, and the SDK's | New exact schedules, with and without notices. | Yes, for the new rule. |
| `an_outage_that_no_archive_bears_out…` | The half in which archives fall silent midway is gone, in both languages. | **Slightly less.** Archives that never answer are still tested. |
| The SDK's "only the copies that go to a gateway too…" | 9 s and two copies, for 31 s and eight. | Yes. It has one of each kind. |
| `a_wallet_that_pays_in_an_outage…` | The validators return after the first copy, and not after a hedge. | **Slightly less.** A wallet with a notice makes no hedge, and a new test covers the holding. |
| `those_who_find_no_seat…` | The gateway is unsure, and not in an outage. | The figures are the same, but the short wait that an outage now adds is not tested there. |
| `a_gateway_is_cut_off_at_once…` | Replaced with the rule that it tested. | Yes, for the new rule. |
| The story `a_cut_off_gives_one_statement` | Among other stories, it may settle again after one named error, until the usual overtime. | Alone, yes. Together it allows more time, and compares the same statements. Archives are cut off throughout, so one attempt was wrong. |
| The black box's check of hurried payers, and its spoilers | It also judges a payment that only the log shows. | Stricter. |
| The tests of open bugs | They became stories. | Not compared again here. See [their entry](one-rig.md). |
| `no_thread_takes_most_of_a_queue…`, `a_batch_gathers…` | Exact sizes for the new rule, and a batch that is due sooner. | Yes. |
| `a_shared_check_vouches_for_no_other` | Moved to the lab, with two processes and batches. | Stricter. |
| The checker's test of false parcels | It calls the batched path directly. | Yes for that path. Very few votes now take another, which this test no longer reaches. |
| `no_damage_to_the_database…` | It starts at byte 1,024, since pages are smaller. | Yes. |
| The scripted archive's list of a shop's payments | It now lags and loses history like its other lists. | Stricter. |
| The archive's test of every route while it is behind | `/v1/outage` is exempt, and `/v1/expiries` may answer with null. | Yes. Neither says anything about a payment. |
| The gateway's tests of parking | They run with no pace on the backlog. | Yes, for what they tested. The pace has a test of its own. |
| The SDK's vectors | The cache of signatures is emptied between the two ways of checking. | Yes. Without that they would test the cache. |
| The bank's polls and tokens, `forming`, and `upgrade/test_periods.py` | New arguments, routes and assertions. | Yes, or stricter. |
| The API fuzzer | Three new routes may refuse data that fits their schema. | Yes. Their neighbours may too, for the same reason. |
