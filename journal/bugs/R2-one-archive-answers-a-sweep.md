# One stale archive made a resumed reader lose a payment

**Found by** a tester of the bank's fixes (a model). A8's fix was incomplete.

**How it showed.** As A8, with one archive cut off from the validators, and the other two half a second from the reader.

**Cause.** The reader counted denials, not who gave them. The near archive denied the payment three times before the others were connected.

**Fix.** A sweep's question stands until half of the archives have denied it, each after showing that it holds a quorum of the logs up to the sweep's time.

**The first fix** asked for a majority of any archives, and linked the simulator's readers to every honest one. Its reviewer (another model) changed both. Two archives that are cut off together were still believed, and one of two
that is down stopped the time. The simulator's check was wrong only in asking that one archive of three suffice for a denial. So its readers now reach the other honest archives only after a first denial,
and those give nothing but heads and receipts. Logs, bodies and deaths must still come from one. No limit, seed or workload changed.

**Tests.** `one_archive_that_denies_a_payment_again_and_again_does_not_speak_for_the_others` and `no_number_of_archives_that_are_behind_can_deny_a_payment`.

**Cost.** While such a payment waits and over half of the archives are down or behind, the past-perfect time stops. Payments are still listed and confirmed.
