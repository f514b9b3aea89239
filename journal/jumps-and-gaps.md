# Jumps and gaps

**Problem.** In a starved run of 150 validators, 29 were frozen for 30 s and kept their logs for only 10 s. One of two readers showed no gap
for one of them, though its log declared one. That reader reported nothing of the log after second 8, yet ended with a head at second 85.

**Cause.** A reader waits for the bodies that a record names. If the validator has pruned one and nobody else offers it, the reader drops
its whole queue and goes on from the newest record. The queue held seals whose signatures it had checked, the gap's among them. A test does
exactly this (a pruned body, then the seal that declares the freeze) and lost the gap every time. The run's record fits that, but it does not
say which seals the reader held, so it cannot rule out that they were pruned before they came.

| Option | Result |
|---|---|
| Report the stretch as a gap | It puts words in the validator's mouth, and the stretch has stamps in it. |
| Report the stretch as `skipped`, and nothing else | True, but the test still failed: the reader held the signed gap and threw it away. |
| Also report the gaps in the seals that are dropped | Chosen. A gap needs no body. Such a seal moves no head. |
| Read every seal up to the newest, without bodies | Not built. After a long backlog the validator's new votes would wait for minutes. |

A second silence turned up on the way. A log whose *first* records were jumped over was taken for a late start, which the horizon is
supposed to declare. But the horizon follows β + 1 logs, so a single log could begin well above it unannounced. That stretch is now
`skipped` too. The archive already said `whole_since`; the explorer did not show it, and now does.

**P1 to P3.** The model test that compares a reader with one that knows everything now drops up to three records in ten, anywhere in any log.
It passed before the fix as well: a hole already made that log's head count as zero until the horizon had passed it.

**Limits.** A gap in a seal that was pruned before the reader received it cannot be shown. The reader says `skipped`, and the lab's check
still counts that as a failure of P6. The run of 150 was not repeated.
