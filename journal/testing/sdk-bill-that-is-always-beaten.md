# An SDK test that failed once, and is not traced

"gives up a bill that another device always beats", in `catching-up.test.ts`, failed in one of three full runs, at `d32b30ca` on a quiet machine. It took 29 s, and the two runs that passed took 11 and 24.
It expects `dead`, and got `not_signed`: "the wallet waits for a pause to end, since its payments keep dying". Both say that the bill is unpaid.

The test is as it was at `71bb985d`. The guess, unchecked, is that the wallet's patience of 10 s can run out while it pauses between tries, before it has used them all.
The next step is to loop the test on both commits, and log each pause. Its limits have not been changed.
