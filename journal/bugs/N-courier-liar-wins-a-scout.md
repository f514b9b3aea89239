# A liar that won a scout chose where the next copies went

Status: fixed

**Found by.** A [tester of the couriers](../testing/gateways-couriers-and-pay.md), by reading.

**How it showed.** Gateway 0 kept a courier's payments, and gateway 7, the last of eight, confirmed the [scout](Z5-hung-gateways.md) and nothing else. A new payment then went to 7, and at 600 ms to 0.
A liar that says `busy` now and then also holds the third copy back until 1.2 s. With no scout, the second copy would have gone to gateway 1, which was sound.

**Cause.** A payment's next gateway was counted from the one that it had followed the scout to. Any liar can win a scout, so liars could choose the place in the list.

**Fix.** It is counted from the gateway that the payment was meant for, and skips the one that it took. So the winner of a scout stands in for one gateway, and the later copies go where they would have gone.

**Tests.** `wallet: a_liar_that_wins_a_scout_does_not_choose_where_the_next_copies_go` fails without the fix.

**Cost.** None was seen. The simulator's tests of load pass unchanged.

**What remains.** The liar still gets the first copies for up to 4 s, so those payments wait for the next scout or for their second copy. If liars win every scout, three in a row cost the second, as they do with no scouts. By reading, a winner that closes its link can still steer the next copy, as can any gateway that holds a first attempt.
