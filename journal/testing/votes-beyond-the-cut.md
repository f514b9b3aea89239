# Votes beyond the cut

**Problem.** On separate machines the black-box check found six votes of one validator, given out in receipts, whose sequence numbers lay
past the end of its log. Either a validator had released votes that it had not logged, which would break P5, or the checker had looked too soon.
The record was lost.

**Guess.** The checker's log is the last statement's cut. After taking that cut, it sent its first twelve payments again, to get receipts to
spoil. A validator that had missed them would stamp them then, for the first time.

**Test.** The unchanged checker, on `132d720` with 11 validators, once each:

| | Result |
|---|---|
| No fault | 41 of 41 |
| Validator 1 down for the first 3 s | The same finding: 8 of its votes, 2 to 12 seals past the cut |
| The same, with the resends moved before the cut | 41 of 41 |

All 8 were stamped 53 to 355 ms after `settle` had returned, were that validator's first votes for those payments, and were in an export taken
afterwards, which extended the settled log. So the system was right. This cannot prove that the lost record held nothing else, but it has the same shape.

**Choice.** Excusing votes past the cut would hide exactly the fault that the check is for. A second, later export would check them, but only
against that one rule. So the check is unchanged, the resends come before the cut, and the recorder stops with an error if anything tries to
send after it. The self-tests now also end a log just before a vote, and drop one vote from its record. In `forgetting`, a validator misses the first payments on purpose.
