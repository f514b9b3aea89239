# An archive acknowledges an earlier receipt, and does not keep it as one

**Found by** a reader of the code (a model).

**How it shows.** A liar signed two hidden votes for a payment of 777, one on each side of a cut-off. Every archive took the late receipt, and then answered 200 to the timely one. `settle --until` owed 0. With the receipts in the other order, it owed 777.

**Cause.** `KnownPayment::is_advanced_by` wants a new voter in a client's receipt, so that a liar cannot fill the journal. [I3](R2-I3-late-receipt-keeps-the-timely-one-out.md) lifted that only for copies between archives.

**Fix.** An archive answers 200 only if it then holds a quorum that was complete no later than the receipt's. The first four receipts for a payment and round need no new voter.
Beyond those it answers 409 `too_many_receipts`, so that the client keeps the receipt for `settle --receipt`. Four and the receipts with new voters are still at most one for each validator, so the bound on copies holds.

**Rejected.** Taking every earlier receipt. Each question about a payment reads all of them, and a liar has a date for every microsecond.

**Test.** `an_earlier_receipt_of_the_same_voters_is_acknowledged_just_if_it_is_kept`. It was later seen to fail with either half of the fix taken out.

**Cost.** A liar can have three more receipts stored for a payment. A wallet or till goes on offering a refused one, behind its newer ones.
