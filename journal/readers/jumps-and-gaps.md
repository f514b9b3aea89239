# Jumps and gaps

Superseded by [A reader misses nothing](reader-misses-nothing.md): a reader no longer jumps.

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

## A gap that was pruned first

That left the gap in a seal that the reader never received. To show it, six validators kept their logs for 1 s, one of four readers was stopped for
15 s, and a validator was killed and restarted meanwhile. That reader said `skipped`, and the lab's check failed on P6.

| Option | Result |
|---|---|
| Let `skipped` satisfy the check | `skipped` claims nothing, so it is true. But a validator that declared no gap would pass as well. Rejected, and a test now says so. |
| Have validators keep their gaps past pruning | Not built. It is state that grows for ever, and an idle validator declares ten gaps a second. |
| **Fetch the skipped seals from an archive** | Chosen. A validator prunes only what the archives hold. |

The stretch is walked backwards from the seal that follows it, along the hash links. That needs no signature checks, and an archive can neither add
a gap nor leave one out. Walking forwards would not know where to start in a log that began late. Only gaps are recalled, not votes.

At first the reader went round the archives, and apart from that round the stretches. The two could fall into step: with one of two archives down, a liar's stretch
that nobody held left an honest one asking only the dead archive until it gave up. Now each stretch keeps to an archive that answers in full, and otherwise tries the next.

**Archives had the same silence.** One that was told to skip lost history showed `whole_since` for each validator, but its account histories, feeds,
positions and `unknown_payment` said only `caught_up_to`, and its status gave a past-perfect time with no condition. All of them now carry a `horizon`.

**Limits.** If no archive has the stretch, or none answers for a minute, it stays `skipped`, and the lab still counts an outage in it against P6. A log has
at most eight stretches waiting. An archive that skips does not recall. One liar could at first put its `horizon` far ahead, which is [mended](../archives/archive-horizon.md).
The run of 150 was not repeated.
