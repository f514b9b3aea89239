# An archive acknowledges an earlier receipt, and does not keep it as one

Status: open

**Found by** a reader of the code (a model).

**How it shows.** A liar signed two hidden votes for a payment of 777, one on each side of a cut-off. Every archive took the late receipt, and then answered 200 to the timely one. `settle --until` owed 0. With the receipts in the other order, it owed 777.

**Cause.** `KnownPayment::is_advanced_by` wants a new voter in a client's receipt, so that a liar cannot fill the journal. [I3](R2-I3-late-receipt-keeps-the-timely-one-out.md) lifted that only for copies between archives.

**Fix.** None has been tried. The archive could refuse a receipt that it will not keep, so that the client knows to hold on to it.

**Test.** `open-bugs/archive-drops-an-earlier-receipt-of-the-same-voters.py`, which is expected to fail.
