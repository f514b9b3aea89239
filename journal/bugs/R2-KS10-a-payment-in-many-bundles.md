# KS10. A liar lengthened a review by putting one payment in many bundles

**Found by** reading the project's own documents (a model).

**How it showed.** One review read all of 2,000 copies, and the writer did nothing else meanwhile.

**Cause.** A review gathered every copy before it set the repeats aside.

**Fix.** It gathers 256. If it can set most of those aside, it leaves the payment to the next review, and judges nothing. A copy that only repeats votes among some copies does so among all.

**Test.** `a_liar_cannot_lengthen_a_review_by_putting_a_payment_in_many_bundles`.

**Cost.** Such a payment takes a review for each 256 copies.

**A rival's review** also read them all: 4,008 rows for 2,000 copies. Calling that a long search would not help, since the writer reads the rivals again with the result.
So a review that meets a rival with 256 copies gathers that rival in the same way, and leaves its own payment to the next review.
The tests are `a_liar_cannot_lengthen_a_review_by_putting_a_rival_in_many_bundles` and `a_payments_own_reviews_end_it_though_its_rival_is_in_many_bundles`.
