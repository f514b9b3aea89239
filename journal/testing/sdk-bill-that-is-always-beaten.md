# Two clocks ended a bill that kept dying

"gives up a bill that another device always beats", in `catching-up.test.ts`, failed in one of three full runs at `d32b30ca`. It expects `dead`, and got `not_signed`. Both say that the bill is unpaid.

**The cause.** The SDK gave such a bill up in two places. After each death it looked whether the bill had been dying for `patienceMs`, and said `dead`. And each wait for the next signature had a patience of its own, and said `not_signed`.
We logged 32 such bills. Between two tries the wallet knocks, sweeps and pauses, which took up to 9.5 s, against the test's patience of 10. So the second clock sometimes ran out first, although the first had already passed.

**The fix.** Once a bill has died twice, running out of patience is `dead` wherever that happens, as the SDK's README says. The test is unchanged.
With a patience of 5 s, which makes the race common, 4 of 16 bills ended as `not_signed` before, and none of 16 after.

Our first guess was that one long pause used the patience up. No pause can, since the longest is 8 s.
