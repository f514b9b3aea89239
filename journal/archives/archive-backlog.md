# The archive that stopped 37 payments short

Superseded in part by [One rule for re-sending](../readers/one-resend-rule.md), as to when an archive sends a payment again.

150 validators on separate machines took 120,000 payments a second, with 29 frozen for 30 s. All 7,200,000 payments got
receipts, and both plain readers confirmed them. The archive announced 7,199,963, and no more in the next 15 s. It was
current with the logs, and had 2,698 open bundles.

## The cause

**The docket was far behind.** Wallets hedged 307,336 times, so while the validators were frozen nearly every bundle held a
copy of some payment. Each copy was looked up in the index, if only to close its bundle. Examining gets at most half the
writer's time, and that was not enough. The open bundles were the rest of that queue, and a split payment that the hint
had missed waited in it.

The hint made it worse. It missed a split over three bundles, and kept only 2,048 pairs. Each hit had the whole bundle looked
up, though its other payments were simply gathering votes, and doubled the bundle's backoff, up to 50 s.

The journal of that run was not kept, so **the 37 themselves were not traced**. The evidence is this:

- After the load the archive used 0.55 to 0.65 of a core, against 0.22 when idle before it, right up to the end.
- Every validator had pruned over half its log, which it does only once the archive has acknowledged that part.
- A replay of a like load, below, falls behind in the same way, and announces everything once it is given the time.

The first guess was a miscount. A randomized test against a plain count (up to four copies, exclusions, exact quorums,
delays of a minute) passed on the old code. The second was a stale tally from the index's files, but our lookup reads them in the
same order as the engine's own. The test that failed is `no_split_quorum_waits_for_a_docket_that_is_behind`.

## Options

The replay gave a writer 10 s of 120,000 payments a second from 121 of 150 validators, with 8% hedged, and allowed 35% of
the time for examining. The machine was shared, and its speed varied by half. The journal was in memory.

| Option | Most payments with a quorum, not yet announced | Most open bundles, at a whole second |
|---|---|---|
| As it was, five runs | 6,699 to 19,673, and growing | 4,647 to 9,737 |
| Recount all copies at each stamp; look up only the payment that is ripe, two runs | 78, 80 | 2,100, 1,989 |
| Add up the votes as they come; still look it up, two runs | 295, 6,642 | over 3,000, 11,728 |
| The same, with no lookup for a split in two. Chosen, three runs | 39 to 75 | 547 |
| More time for examining | Not measured: it takes the time from the payments that need no examining. | |

Now a split over any number of recent bundles is examined ahead of the docket, alone. A copy of an announced payment is
closed from memory, unless a validator voted twice. A split in two is announced from memory: `Split::is_quorum_of_two`
argues why that cannot announce twice. The gauge `archive_docket_lag_ms` would have shown the backlog at once.

## Was anything lost?

A second run ended 1,269 short, with 7,318 open bundles, before that fix. In both runs the plain readers confirmed every payment, and in the second every
validator had pruned at least 57% of its log. That fits a backlog, but neither journal was kept. So the ways from a vote to an announcement were read again for one that ends nowhere, and tried in virtual time
with lost copies, hedges, exact quorums, two liars who show nothing, and wrong clocks. No counted vote was ever lost. Two faults turned up, both in re-sending:

| Fault | In the test, of 360 payments after 10 s | Now |
|---|---|---|
| A validator had "missed" a payment if its head was 1 s past the first vote. A clock 2 s fast made that true at once, and a slow one put it off for as long as it was slow. | 341 announced, with clocks an hour out | Waits are on the archive's own steady clock. |
| A re-send that found the queue full waited for its bundle's next examination, up to 50 s later, while the queue went idle. | 209 announced, with a queue of one | It is owed, and goes when there is room, but never ahead of a split quorum. |

Either could have left a hidden vote unreplaced until the payer's floor ruled the payment out. Neither is likely to explain the two runs, which had no liars.
[Charges for lone bundles](../readers/reader-following.md) could also hold up one log for many seconds, in an archive as in a reader.

Three runs of real processes (11 validators, 15,000 a second, two frozen, two skewed, one slow, a gateway and one of two archives killed, on a starved machine) ended
with all 225,000 payments in both archives and both readers.

The lab's check had a blind spot: an archive's count includes confirmed double spends, which could stand in for as many missing honest payments. `run` now
expects those too, unless a validator lied or stayed down.

## Starving an archive on purpose

To see whether falling behind can ever lose a payment, the archive was stopped with a signal for 90 to 98% of the time, through a load of 10 to 12 s and for 4 to 6 s after it. Meanwhile f validators were
frozen and three more stalled in turn; in the last three runs the gateways did too. Each row is one run on a shared machine, and the first two are of `4690bb8`.

| Validators | A second | Hedges | Also | Complete after the load |
|---|---|---|---|---|
| 11 | 15,000 | 6,897 | | 4.7 s |
| 16 | 10,000 | 2,297 | one busy payer | 9.8 s |
| 31 | 6,000 | 64 | 30% retries and cheats | 0.2 s |
| 11 | 15,000 | 97 | room for 4 open bundles | 3.5 s |
| 11 | 15,000 | 612 | | 0.2 s |
| 11 | 20,000 | 17,024 | room for 4 open bundles | 17.4 s |
| 31 | 6,000 | 1,954 | | 5.7 s |

Every run ended with every payment, though the archive had been up to 24 s behind. **So the shortfall was not reproduced, and is still not traced.** The count did stand still for up to 9 s and then go on, and the lab
gives up after 15 s without progress, which is less than the docket's longest pause. So what those two runs reported does not show a loss. The one way to a real loss that was found needs hidden votes: a validator
that refused the re-sent payment for its holes. An archive now [fills them](../validators/holes.md).

## What remains

- Copies more than one to two seconds apart, or either side of a restart, still wait their turn in the docket.
- Re-sends are capped at 4,096 payments a second. A payment that rests on hidden votes, and that no reader or archive re-sends within the floor's hour, reaches the
  archive only as a posted receipt.
- With liars, or across machines, the lab still asks only for the number of honest payments.
