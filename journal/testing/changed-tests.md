# Fault tests that were changed, reviewed

**Problem.** A fault test may not be changed to make it pass. Since `53a01c0` many were changed with the design, each by the author of the change.
So somebody who wrote none of them compared every test, check and scenario with its original, up to `ff12bce`. Renames and changes of format are left out.

## Limits that are now missed

Sixteen tests were ignored, with their original limits and rates. All were run, and all failed: a pause of 2 s, for one, cost 5.5 s against a limit of 2.3.
Eight have [since been met](../overload/stalls-and-slow-validators.md). [The other eight](../overload/overload-in-the-simulator.md#limits-that-the-old-design-met-and-this-one-misses) still fail.
The tests that run in their place ask for less: 1 s, or only that every payment is confirmed. None bounds the slowest payment after a long pause. The review found four more changes.

| Test | Limit | Now |
|---|---|---|
| Stuttering machines | p99 300 ms | The move had changed its generator, and its seed from 2 to 1, which gave 321 ms in place of 340. The seed was put back, and the limit is now met. |
| The only gateway is silent | 2 copies in 2.1 s | 4. The test had been given a sign of life. The silent case is back, with the present times. |
| An archive re-sends a payment that may be final early | Well within a second | 1 s. Removed with [the early re-send](../readers/one-resend-rule.md). The reader's two tests of this are back. |
| The planted bug `head-used-despite-a-hole` | Caught in 20,000 seeds; it took 695 | Missed, as readers no longer skip. Three of the reader's own tests catch it. Since this review, [a variant of the seeds](simulator.md#a-bug-that-no-seed-reached) does too, at seed 569. |

## Weaker, and left so

| Test | Why it changed | How it is weaker |
|---|---|---|
| The simulator's liveness check | The witness keeps no bodies, and an empty disk votes before it has its older entries | Where lost disks leave no quorum that can prove its votes, an archive's receipt will do, and if the bundle is on no disk nothing is required. Without this, 4 of seeds 0 to 2,999 failed, and [3 still do](../validators/slim-witness.md#witnesses-take-turns). In seed 2081 a reader listed a payment as lost, and never confirmed it, although the archive held its receipt. That has [since been fixed](../validators/slim-witness.md#a-payment-that-only-notices-name), and nothing is excused once the archive has a receipt. |
| P3 in the simulator, the lab and the black box | Loss notices | A payment named in a notice counts as listed. The promise was changed to match. |
| The courier's 14 tests of hedges, budgets and windows | One retry rule replaced those | Four tests of that rule, and loads in the simulator. Nothing bounds second copies when every gateway is slow, where the limit was 4 of 4,000. |
| Two relay tests of liars among validators that are 200 ms away | Distance alone no longer gets a validator spared | They pass, but need not spare anybody, and that assertion was dropped. `the_spared_are_called_on…` still has the case. |
| The archive's `every_fate_is_announced_once…` | Banks get void votes, not proofs of death | Repeats of those in the feed are not counted. The archive's total of deaths is. |
| A merge on a full disk | The store's own index replaced fjall | The full disk is simulated. Tills and wallets still fill a real one. |

## Weaker without need, and restored

All of these pass.

| Test | What had been lost | Now |
|---|---|---|
| The simulator's judge | It believed a validator that said it had lost a body, and one such voter excused a missing receipt. | Only a lost disk or a twin excuses a notice, and only a broken quorum a receipt. 2,000 seeds pass. |
| The black box's `each_log_is_one_signed_chain` | Any signed notice excused a missing body. | Only a liar's, or one after a lost disk. |
| A damaged entry, end to end | It damaged an id in place of a payment, and no longer checked that a damaged body is not served. | Two tests damage bodies. One that the witness lacks is not repaired, but declared lost. |
| Planted bugs | Two quoted code that was gone even at `53a01c0`, so `cargo xtask bugs` stopped at the third. | Both are mended, and a test checks every quotation. 19 of 20 are caught, the slowest at seed 2,230. |
| `contested_payments_cannot_fill_the_relay` | Its load was five times the relay's room, and had become a third of it. | Five times. |
| A flooding sender at a validator | Credit replaced the bound on its queue, and had no test. | A test of the credit. |
| The reader's model test, and its tests of deaths and double votes | They allowed 2.5 s. | 0.5 s again, since [reviews follow news](../readers/work-that-can-wait.md#reviews). |
| `trailing_logs_cost_a_busy_reader…`, and the reader's two tests of the early re-send | 600 bundles had become two. The other two were removed. | As they were. |
| The reader's two tests of liars who name holes | 5,000 and 16,000 payments had become 300. | The same workloads. Bundles are no longer decoded on demand, so the second counts searches of memory: one for 16 requests, where it allowed nine decodings. |
| `a_log_waits_at_a_missing_body…` | 10 ms to resume had become 4 s. | 10 ms once the consumer holds the body. The 4 s case, in which the validator relents, is kept beside it. |
| Two tests of sparing | The assertion that somebody is spared | Restored. |
| A small gateway's wait is not crowding | Its bursts every 80 ms | Both bursts and an even load. |

## As strict, or stricter

| Test | Why it changed |
|---|---|
| The other relay, stall and crowding tests | They moved into the simulator, with the same limits and rates. Validators that said `Busy` now call bundles bad. A frozen quorum's timeout became an outage of 60 s. |
| Validators' shedding; a full disk, end to end | Validators no longer shed. A full disk gives no answer in place of `Busy`. |
| `crashes.rs`, and the black box's `disks` | The faults are as they were. At their low load the witness gets every body, so only the simulator and two end-to-end tests meet a slim one. |
| Rigs with `pay_back = false` | It keeps their workloads as they were. But banks pay back by default, and only one end-to-end test crashed such a bank, with no load. `paying_back.rs` now does so under load. |
| Damage to tables, books, tills and the archive's index | Every file is swept, where some were sampled. Three tests of fjall itself went with it. |
| The planted bug `release-before-fsync` | It became harmless, since the witness gets only synced entries. `witness-before-the-disk` breaks that, and seed 22 catches it. |
| The reader's recall and jumps, and the checkers' horizon | Readers skip nothing. `missed.rs` requires every payment, and the horizon excuses less. |
| The archive's holes and re-sends | Exact times and recipients. A liar gets 4 fills a second in place of 256, and an honest validator may wait a turn. |
| A change of shards; earlier formats | Both are now refused, and a test shows the first. |
| The SDK's lying gateways | No long hedge delay. It asserts that each liar was found out. |
| The black box's recovery time and contested receipts; a wallet that is behind | Each excuses less. |

## A second review

Somebody else, who also wrote none of them, read the later changes up to `4313109`, and the last few above again. Nothing was run. The weaker come first.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The black box hands a double spend's receipt to the archives | No, but it excused readers where a liar could hide a vote. | **Stricter there, and weaker elsewhere.** It hands the receipt in even where honest logs suffice, which could hide a reader that cannot confirm the winner from logs alone. It should do so only where they may not, and now does. |
| The fuzz target `witness_link` | Yes. A resync drops a copy that ends before all that is needed, and skipped entries read as damaged. | **A little weaker than it need be.** Any request to resync earns both excuses, even one that the witness refuses. Only an accepted one should. [Since done](fuzzing.md#before-the-first-release). |
| The fuzz target `tables` | Yes. Nothing tells a folder that lost every file from a new one. | As strict while any file is left. With none, the tables must behave as new ones. |
| The witness's test of joining requests | Yes. It had 8 written in, and `MAX_UNSIGNED` became 16 in `2600877`. | As strict: it still crosses the bound by two. It follows the constant, so it would not notice another change to it. |
| The simulator's `--holes` | Nothing was replaced. | Only the reader that skips is excused, only from liveness, and only in this variant. Its test does not assert that a hole was made; the planted bug shows that. |
| The simulator's excuse for lost bundles | Yes. It hid seed 2081. | Stricter. |
| `what_one_archive_did_not_answer_is_asked_again` | Yes. A wallet that was shown to be behind paid while an archive was silent, and so could pay a bill twice. | Stricter. Asking again is still checked, and a second test requires the refusal. In `money.rs` only an error's text changed. |
| The black box's recovery time | Yes. It gave 5 s more to payments made after an outage. | Stricter for those, and the same for the backlog and for banks. |
| The black box's sound frame to a gateway | Yes. Its format was out of date, so it was not sound. | As strict. |
| `an_unsigned_entry_gives_way…`, for equal seals with different checkpoints | Nothing was replaced. | Read before it was merged. A comparison of seals alone would fail it. No other check changed with it. |

## A third review

A third person, who wrote none of them, read every change to a test, check, workload or test double after `e353120`. The weaker come first.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The lab's stand-alone wallets, with copies | Yes. One payment became two wallets that each retried, which neither a wallet nor the courier does. | **A lighter load, and left so.** It changed after the run had failed, and together with a fix. So [the recovery](../overload/stand-alone-collapse.md) is not shown on the load that failed. |
| Validators that stall at random: how many are spared | No. It allowed 5 for each bundle. The move into the simulator counted payments received, which catching up makes good. | **Weaker, and both earlier reviews missed it.** Put back, it failed with 10.2, while real machines showed the same fault. The system was fixed, and spares 3.1. |
| The same: how they stall | Yes. In the original, later stalls did not prolong the wait of a bundle that had arrived. | Faithful to the original, except that stalls ended with the load; they now run out. The harsher stalls are real too, and their test with a limit of 1 s had been dropped. It is back. |
| Nothing is shed in the first 400 ms of a stall | No. | For a while it passed only because a new gateway allowed 700 ms. That rule is gone, and the test is ignored again. It now stalls a gateway that is not new as well. |
| The black box's absences | Yes. A stalled recorder took its own time-outs for absences of validators that were voting. | It excuses a little more: a time-out that is 250 ms late counts neither way. A validator that was struck must still be seen away. |
| A reader beside the peak runs on while an archive has a receipt that it lacks | Yes. It was stopped within its backoff, and P1 names no time. | More time, within the run's unchanged deadline. In return no confirmed payment is excused. The time is printed, and not judged. |
| The black box's `lost-history` | Yes. A bank with no journal had to credit an old payment while an archive was down, and so could credit what it had paid back. | As strict. The operator first takes that archive out of the bank's network file, and the receipt is posted afterwards. No check or wait changed. |
| The reader's tests of liars who name holes | No. | The same workloads. One allows a single filling, of 16 payments, where it allowed nine decodings. The other needs an hour's retention, as it now takes turns. |
| A payment that is far from a quorum is re-sent | No. | As strict about its first second. After that it follows the present backoff. |
| Other tests that were ignored, and their stand-ins | | No limit, load or seed changed, and each stand-in's assertions are kept or implied. |
| The black box hands in a receipt | Yes. | Stricter: only where honest logs cannot suffice. Readers may still ask the archives, so this does not prove that they use logs alone. |
| One faulty disk | | In memory, the same cuts from the same seeds. The lab's tears finer, and brings back removed files, but keeps a part of each file's oldest write and not only the disk's. |
| A witness that loses power, in the lab | It was only killed. | Stricter. |
| One scripted validator and one liar | | Every conduct is kept. The archive's validators no longer serve pruned bodies, which is stricter. Four planted bugs were run again, with the two whose code had moved, and all are caught. |
| `witness_link`; a network file that is written atomically; a body that is too large; a new link's first payment | Yes, or the design changed. | Stricter, as strict, as strict, and as strict from the second payment on. |

The lab's stand-alone copies have since been put back as they were, and [that load is still missed](../overload/stand-alone-collapse.md).
