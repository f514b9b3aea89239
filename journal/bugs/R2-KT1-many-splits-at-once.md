# KT1 and KT12. Thousands of splits at once ended late

Status: three causes are removed, and both rows stay open, since nothing has run at full size

**Found by** [the check at full size](../testing/promises-at-full-size.md), which a model ran. That entry lists four fixes.

| Cause | What was done | What it showed |
|---|---|---|
| A held lookup was judged afresh every 20 to 100 ms. | It is judged when the index shows a new vote or a death, and otherwise twice a second. | 4 judgements for a second's wait, where there were 25. 200 such lookups took 0.75 and 0.95 s of CPU, against 1.26 and 1.38. |
| Once archives were 2 s behind, every one's turn had come, so all proposed the same payments. | An archive also counts the wait for its turn from when it first could have proposed, with room in the lane. Always taking its own turns first would starve those of an archive that is down. | At most 330 messages for 150 races in virtual time, where there were 660. |
| Reviews got 5 ms for each batch of records, however long that took. | They get as long as the batch took. | It was not measured alone, and has no test. |
| One thread builds all proposals. | Nothing. That is a matter of throughput. | |

**Tests.** `a_held_question_is_seldom_judged_again_while_its_payment_gains_no_vote` and `archives_that_are_behind_do_not_all_propose_the_same_payments`. The scenario `promises` of `bench/machines.py` still stands for the row.

**Cost.** If a round's owner is down, an archive that is behind takes up to 1.5 s longer, and one more pass through its queue. A held lookup can hear half a second late of a death that only rivals' votes or a release show.
In an overload, reviews can take half of the writer's time from new records.

## One machine does not show the row

`tallyline-lab run --validators 31 --readers 0 --wallets 200000 --mischief-percent 80 --split-percent 30,40,50,61` ran on six cores of a machine whose others were busy. The newer build lacked the first fix.

| `--rate`, seconds | The slowest ending before, s | After |
|---|---|---|
| 400, 12 | 5.0, 2.1, 1.3, 1.9 | 2.3, 2.7, 2.1, 1.5 |
| 500, 15 | 16.7, 16.2, 15.2, 15.8, 23.3 | 2.9, 12.9, 8.8, 19.7, 20.0 |

So no rate was found at which one build fails and the other passes. At 650 the cores were full, two thirds of that in validators, though the archives had proposed fewer payments than were split.
A first guess was that repeated proposals caused this collapse. They were only a part of it.

## KT12

`tallyline-lab overdue --validators 6 --stampers 1 --payments 200000 --outage-s 15 --rate 1000 --seconds 24` ended 31,500 a second on those six cores, in one run, and no new payment took over 0.3 s.
A million in 5 s needs six times that, which is over twice what 32 cores confirm. No fix was tried. But 32 cores gave only 36,000 to 44,000, so something besides the cores holds it back. The lane's window of 4,096 payments is the first thing to try.
