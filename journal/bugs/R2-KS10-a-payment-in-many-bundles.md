# KS10. A liar lengthened a review by putting one payment in many bundles

Status: fixed for the payment's own review, and open for a rival's

**Found by** reading the project's own documents (a model).

**How it showed.** One review read all of 2,000 copies, and the writer did nothing else meanwhile.

**Cause.** A review gathered every copy before it set the repeats aside.

**Fix.** It gathers 256. If it can set most of those aside, it leaves the payment to the next review, and judges nothing. A copy that only repeats votes among some copies does so among all.

**Test.** `a_liar_cannot_lengthen_a_review_by_putting_a_payment_in_many_bundles`.

**Cost.** Such a payment takes a review for each 256 copies.

**What remains.** Until the copies are set aside, a review of the payment's rival reads them all. `a_liar_cannot_lengthen_a_review_by_putting_a_rival_in_many_bundles` is expected to fail.
Calling that a long search would not help, since the writer reads the rivals again with the result. The rival's review would have to set them aside, which was not tried.
