# A till named the payment that then went back

**Found by** four records under faults, and a review of the design (models).

**How it showed.** A sale was paid twice at a shop with two tills. Each named the first payment that it had heard of, and a refund by that id failed for one of them.

**Cause.** No till can know which payment stays. [A till says only what it knows](../wallets/what-a-till-knows.md) has the argument.

**Fix.** A sale lists its payments and names none. A refund names the label. An event's `paid` says that its sale is paid.

**Test.** `two_tills_that_have_each_heard_of_one_payment_both_say_only_what_stays_true`, `a_refund_by_the_label_is_made_once_though_a_later_payment_takes_the_sales_place`, and the SDK's "a sale lists its payments, and a refund by its label finds the one that stays". The black box now asks the log which payment stayed, and requires exactly one, which the till must list.

**Cost.** Programs that read `payment` or `id` must change.
