# L7. A final payment whose body was lost was never audited or settled

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

This is the part of `audit` and `settle`.

**How it showed.** Every validator that had stamped a bundle lost it before an archive had read it. A payee held a good receipt. Three statements left the payment
out with no warning, and the audit did not mention it.

**Cause.** The books and the audit learnt of payments only from bodies, and never read the ids in loss notices.

**Fix.** The audit lists each id that only notices name, as `lost`. The books remember which validators have named an id. Once more than β have, `settle` asks the
archives for its receipt as for any stuck payment, and names it if there is none. A receipt has more than β honest votes, so this misses none, and liars alone cause no questions.

**Tests.** `a_payment_whose_every_body_is_lost_is_listed_asked_about_and_settled_once`, which fails without the watch on lost ids. `reader/lost-payment-is-never-settled`, which now damages the bundle on both disks, also needs the archive to take the receipt.

**Cost.** The audit's result has one more number, and its listings a kind of row with only an id. `books/index` has a third table, and an older index is rebuilt.
