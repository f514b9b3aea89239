# The procedure for a skip made money when the bank started on a backup

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** `money/skip-on-a-backup`: the operator deposits each payment that is "held or lost" under its id. The backup had credited some of the lost ones,
and the bank signed a limit of 1,000,409 for a shop that owned 1,000,294.

**Cause.** A deposit's name was compared only with other deposits. The procedure had two warnings for other cases of the same fault, and none for this one.

**Fix.** A payment and a deposit to its payee under its id count once between them, whichever comes first. The second is still recorded, so a later restore repeats
the deposit like any other. A deposit under the id of a payment that the bank knows to have gone back is refused. Both warnings are deleted.
Allowing a skip only on empty folders would have thrown away what the backup knows, and left [the other order](N-check-lost-history-makes-money.md) open.

The procedure also said to repeat "each order that you ever sent". A deposit that had been refused with 404 or 409 could then be taken. No bank can tell that from a new order,
since the disks that refused it are gone, so the page now says to leave those out.

**Tests.** `bank: a_payment_and_a_deposit_under_its_id_count_once_on_whichever_disks_and_in_either_order` and `a_deposit_under_the_id_of_a_payment_counts_once_with_it`.
The first fails without either half of the rule, and the second was seen to fail without the deposit's half.

**Cost.** The books have one more table, by id. Each credit takes one more read and one more row of 40 bytes. That has not been measured.

**What remains.** The amount of such a deposit is the operator's word, and is not compared with the payment's. The bank cannot refuse a deposit for a payment that went back under a lost marker.
