# Preparing the check before a release

**The problem.** `promises release` had never been run whole, and [the last check](check-after-keys.md) made 14 of its 105 runs. It has to work at the first attempt, in half an hour.
Five promises of the documents had no number and no run. A checker who wrote none of the system did what follows, with the programs of `f2d89ccc` unless a line says otherwise. The verdicts are model-labelled.

## The runs that had been left out

Each was made once, at load averages of 50 to 870 on 32 cores, so lateness shows little. The 21 stories that CI runs and three timed overloads were left out again.

| Run | Finding | What was done |
|---|---|---|
| `stories/narrow-line-to-the-*` | Could not start: their shell stops at the first error, and they began by removing a queue that was not there. | Mended. All three then held. |
| `local/closed-splits-and-crashes` | **STUCK, E2.** The SDK's `pay` threw the bank's first `catching_up`, on a new device whose bank was restarting. The Rust wallet waits. | Mended in the SDK. |
| `stories/nodes-are-added-and-removed` (new) | **WRONG, B18.** An archive that was removed from a closed network panicked on a veiled body. | Mended in the product, and the story then held. |
| `heavy/memory`, `local/closed-splits-and-crashes`, `stories/crowd-beside-a-payer`, `typescript/sdk-timed` | Late. | The last three were made once more on 16 quiet cores, to tell the cause, and held. |
| `stories/feeds-are-flooded` | Late: a credit took 13.5 s, where 3 are allowed. | Once more on 16 quiet cores, to tell the cause: 0.7 s. |

The rest held. A few runs had to be started again with no verdict, because the disk had filled, the machine had run out of thread ids, or the checker had deleted a live record.

27 runs were made again with the programs of `a2a303d7`, at load averages of 300 to 1,160. None had a wrong answer or was stuck, two did not start, and eight were late.
`pay-needs-no-archive-or-gateway` (1,056 ms) and `crowd-beside-a-payer` (3.5 s) were then late even at a high priority on 16 cores.
Once the load had fallen to about 250 they were made a third time, on newer programs with 32 bundlers, and held (877 ms and 0.75 s). So did the stories of edges and of the overlap.

## New promises

| Promise | Run | What shows that it can fail |
|---|---|---|
| D59, D61 | `local/new-keys` and its closed twin. Seven changes of validators' keys and two of banks', with seven lost disks, under 300 payments a second. All 141 checks judge it. | Six spoilers, in CI. |
| D60 | `stories/retired-keys-can-do-no-harm` | Each of its seven harms is then done with the present keys, and must succeed. |
| D61 | `stories/a-banks-old-key-ends-with-the-overlap` | The same payment and pass must be accepted during the overlap. With an hour's overlap, it failed. |
| D62 | `stories/nodes-are-added-and-removed`, `stories/removed-nodes-are-shown-no-pass` | Each door is tried before and after. With the removal left out, the second failed. |
| D63 | `stories/the-sdk-pays-while-gateways-are-*` | Not seen to fail. |
| D64 | Every closed run. Its two checks had counted only for E5. | Their spoilers. |
| D65 | `stories/limits-and-closings-outlast-a-banks-disks` | 70 must be paid where 71 must not. |

On 16 quiet cores `local/closed-new-keys` passed every check. Its slowest payment took 292 ms, and its slowest `pay` 330. No old range was spent again, nobody was accused, and eight statements checked.
A seat's new operator is not built, so nothing replaces a validator that has lied or lost both disks.

Two kinds of finding in its first run were the test's. Offline commands were given the founding file, where the manual asks for `amendment fetch`. And the test of pinned keys let `audit` fetch the true later keys.
At a load average of 440 the next run was late, with nothing wrong, and so was the story of the overlap (1,044 ms).

These still have no number: the quotas of archives and banks, the alerts, and files of orders. Rust tests are all that try them.

## Fitting half an hour

From the runs' lengths, the old plan would have taken about 36 minutes without the new runs, most of it in tests of time that ran one by one and used under ten cores.
Now only the four heavy runs have the machine. The other tests of time get 15, 10 or 7 cores to themselves, with the same limits and loads, so sharing can only make them fail. `heavy/power` and `local/closed-sdk` are added, since both were late last time.

## Changed tests

The check of privacy now asks until every route has answered every visitor, and fails if one has not. The lying archive had crashed on some pages of its feed, and now lies on those too. Both are stricter.

These changes by others had not been reviewed:

| Change | Verdict |
|---|---|
| `a_courier_leaves_a_gateway_that_hangs_however_far…` | **Weaker than its draft.** That failed at 1,008 ms against 1,000, and the limit became the path plus 600 ms. That is D39's bound. After this review it asserts B6's too. |
| `no_plot_breaks_a_promise` searches up to seed 600 for a device that is refused for holes | As strict. The same 60 seeds are judged, and the case must still occur in a judged one. |
| The lab's sockets for stand-alone wallets, enlarged after a failure | Accepted. Real wallets share no sockets, more load now reaches the gateways, and no limit changed. Figures from before and after cannot be compared. |
| `a_lone_payment_whose_gateway_hangs…` went from a withholding gateway to a frozen one | Accepted, since the first case is kept as a known miss. Its 2 s is not B6. |
| The SDK's tests of a second judge it only in `test:timed` | As strict there, and `release` runs that. CI no longer sees under 10 s. |
| The SDK's boundary of a deadline; counts of routes; the redial's time; `verify_file` in the lab; `generation` in the payer's world | As strict. Each is still exact. |
| The busy shop's first node hides, where it was paused; the delivery benchmark's addresses | As strict. Counts, rates and faults are the same. |
| The validator's misleading slices | As strict. Three cases went with buckets, and two came. |
| Floors and surveys | As strict, for the same floors and the same hour. A false receipt can no longer come by that route. |
| Golden amendments and payments, the simulator's seals and noes, the forged allowance's audit | They follow the format. The audit's count may now be repeated until the source has caught up, and is still exact. |
| The archive's open `POST /v1/payments` in `privacy::doors` | As strict. The route is still searched for leaks. |
| The heavy judge as named checks, and its spoilers | As strict, by its limits and its list of findings. The checks' bodies were not compared line by line. |
| A hosted node's return is dated by the schedule; late readers must show every death | The first corrects the judge, and both tighten a limit. |

And these were made after `f2d89ccc`:

| Change | Verdict |
|---|---|
| `so_they_do_through_uneven_edges` has 64 gateways, and its old 32 are no longer among 150 listed | **Weaker.** The old set-up is a valid network, and was changed after a draft failed it, with 86% of the spare capacity against 90%. |
| At full size, a silent validator counts as away only in a scheduled pause | The old rule was wrong, since a full line is silent too. **A freeze that nobody scheduled now needs no gap.** |
| At full size with banks, two readers audit one cut of the whole run from two archives | More is audited, and two sources must agree. **No audit there reads from validators.** |
| The documented run with outages has 2 million payers, where it had 14 | **An easier load.** The run for B12 keeps its 14 million, but the judge does not check that number. |
| At full size, a rival with no vote need not end; polls go on to the end; a record of B12's size needs no fault | The judge was wrong in each. No limit of a promise changed. |
| A simulated payer asks the archives until a quorum has its payment | Accepted, though it followed a failure. Real wallets go on asking, and the wait counts in the payment's time. |
| Tests of edges follow 32 bundlers; the SDK's tests of slow histories, releases and removals; `shunning.rs`; the tests of hedging | As strict, or stricter. |
