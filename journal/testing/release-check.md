# The check before the release

A checker who wrote none of the system made all 135 runs of `promises release`, once each and at their full rates, with the programs of `7e163d95`. Later changes to the product, such as the reader's in `679eb158`, are not covered. The verdicts are model-labelled.

129 runs passed, five failed, and one could not be carried out. No client got a false proof, and no payment or money was lost or stuck.

| Promises | Which |
|---|---|
| 84 held | All but these. |
| **6 broken** | B6 and D40 by lateness. D48 by a gateway's growth, which a longer run saw end. D16, D17 and D19 by one fault of a test. |
| 2 not checked | B12 needs many machines, and D49 is left to CI. |

"Held" means at these sizes and rates. [The check at full size](promises-at-full-size.md) found more.

## What ran

It took 26 minutes on 28 of a virtual machine's 32 cores. Builds used the other four.

| Runs | How | Did not pass |
|---|---|---|
| 4 heavy ones | One at a time on 26 cores | |
| `heavy/ten-minutes` | Meanwhile, on the other two | |
| 7 | Two at a time, on 13 cores each | `overload/` `outage-rebound`, `stand-alone-rebound` and `courier-timers-starve` |
| 26 | Three at a time, on 8 or 9 | |
| 23 | Four at a time, on 7 | `heavy/memory`, `local/splits-and-liars` |
| 74 stories that judge no time | Twelve at a time, beside the longer run below | `full-disk-is-pruned-by-a-validator` |

On 28 cores the command would have made only one, two and three at a time, and there was no time for that. So it was ended after the heavy runs, and a script gave the rest to its runner, in its order.
They had 13 and 8 or 9 cores where the plan gives 15 and 10. **The command itself has still not been run from end to end.**

## Findings

| Run | Finding | What its record shows |
|---|---|---|
| `overload/outage-rebound` | Late, B6 and D40: a new payment took **1,004** and **1,332** ms in its two trials, at three quarters of 53,359 a second. | It keeps none. Its control passed, and it had ten cores of its own, so this counts against the product. [Its passes on quiet cores](../bugs/Z2-new-payments-after-an-outage.md#on-quiet-cores-again) were at under a third of that load. |
| `overload/stand-alone-rebound` | Late, B6 and D40: a new payment took **1,354** ms at 5,517 a second. | The same. [Z6](../bugs/Z6-stand-alone-rebound.md) is therefore only partly fixed. The script printed 0% for the gateways' cores, as it does when it has missed a sample, so the cause is not known. |
| `heavy/memory` | SLOW, B6: with no fault, one reader listed 14,813 of 1.2 million payments late, taking up to **1,631** ms. Payers took at most 241. | Only the reader with the default memory was late, and not the one with 16 MiB on the same cores. That began at 77 s, as it neared the 770 MiB at which it stayed, and recurred in bursts. The cause is not known. |
| `heavy/memory` | WRONG, D48: a gateway went from 113 to **222** MiB, where 201 are allowed. | [See below](#a-gateways-memory). |
| `local/splits-and-liars` | SLOW, B6: 173 of 1,382 payments took up to **1,424** ms, and four `pay` commands up to 1,361. | For ten seconds the recorder sent its payments up to 977 ms after they were due. From its sending, none took over 814 ms, and the lab's 12,237 payments took at most 101. So this is probably the recorder, which also times the commands. |
| `stories/full-disk-is-pruned-by-a-validator` | WRONG, D16, D17 and D19: it was ready with a full disk. | [The test's fault](#a-disk-that-was-not-full). |
| `overload/courier-timers-starve` | Not carried out. | Its control needs 34,285 payments a second from ten cores, which did not carry them. No lower rate was tried. |

Only the story of the full disk was made again for a verdict.

### A gateway's memory

The gateway jumped by 80 MiB at about 77 s, when payments were slower than usual. Both gateways then stayed between 205 and 231 MiB for the load's last 35 s. That is too short to tell a plateau from a leak.

So the same network and load, without the large reader, ran for six minutes on shared cores. It was watched, and not judged. Both gateways grew for about 140 s, and then stayed between 141 and 155 MiB for 225 s.
They seem to be bounded, and the test begins to weigh them before they have filled. What fills may be the relay's shelf of 80 MB, but no profile was taken. The test is unchanged, and its verdict stands.
Banks and archives were still growing slowly at the end: the archives from about 235 to 300 MiB in four minutes.

### A disk that was not full

A log sets aside 4 MiB past its end, and gives that back when it cuts a file or starts a new one. The story filled the disk around that room, and lowers the reserve to 1 MiB.
So the validator could really have its reserve, and its log shows it ready, not ready and ready again within 1.5 s.

The story now takes that room back before it fills the disk. That is stricter, since the validator must start with no free byte. It was run once more, and held.

## The README's known issues

Two lines went, since they had been seen only on a busy machine and their runs now held. The slowest timed payment took 133 ms in `heavy/power`, 290 in `local/closed-splits-and-crashes`, and 302 in `local/closed-sdk`, whose wallets took up to 866.

## Changed tests

These were reviewed by reading.

| Change | Verdict |
|---|---|
| `addbfee7`: the payments that a simulated device loses at one instant count as one | **More lenient, and accepted.** It followed a failure, and any number may now be lost in each of two instants. But the old count was no promise, and each payment that it no longer counts must be unconfirmable, with its task done in P4's second by a receipt of round 0. That second runs from the lost payment's sending, and not from the task's start. |
| `0859952c`: the scripted payer takes an archive's receipt of round 0 only after an honest later yes | Stricter than `d54d366a`, since liars alone can no longer bring that about. It is more lenient than the original only where an honest validator can no longer give a gateway its yes of round 0. Accepted. |
| E5's `_keep_asking` | Stricter. Every earlier turn is still made, and the judge now fails if any visitor had no answer from any HTTP route. |
| The lying archive | Stricter. It used to keep an answer that was no page of the feed, and crash when it later drew that for a lie. It hangs up on other questions, as it did. |
| Timed runs share the machine | No limit or fault changed, and no run was dropped. But **"sharing can only make them fail" is not true of the two rebounds.** They choose their load by measuring their cores, so a neighbour, or an earlier run's judge, can lower it. Both failed here all the same. |

## Afterwards

Did the last changes to overload cause the stand-alone rebound's miss? It ran three times each with `d1ddd189` and `7e163d95`, in turn, beside another network at 8,000 a second. The script chooses its own rate, so **this does not settle it.**

| | Payments a second | The slowest new payment, ms |
|---|---|---|
| Before | 4,383; 4,050; 4,155 | 696; 809; 639 |
| After | 4,705; 5,423; 6,274 | 736; 576; **1,227** |

Both misses came at the two highest rates, which the older build was never given.

Someone who did not write it read the mend of the full-disk story. It only makes the disk fuller, and changes no assertion.
A fresh clone of `c31f9980` ran the demo, and so did the program that `cargo install --git` made from it.

The reader's fix for gaps came after the check. So `heavy/readers`, `heavy/late-readers` and `local/clocks-and-cuts` then ran on the last code, side by side, with the heavy rates halved.
48 promises held. D29 did not: one credit took 1,154 ms during a cut. Its cause was not sought.
