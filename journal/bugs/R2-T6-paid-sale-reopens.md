# T6. A paid sale reopened after its orders were lost

Status: fixed

**Found by.** A tester of the till (a model).

**How it showed.** After the documented recovery, `PUT` said `open`. The customer paid again, and both payments stayed.

**Cause.** `PUT` asked nobody. The note of finished pay-backs had passed the first payment, so the new orders never got it.

**Fix.** `PUT` asks the archives. The note counts only for the very orders with which it was written, so new ones get every taking again.

**Tests.** `an_expired_sale_stays_so_when_a_later_code_is_paid_and_a_paid_one_does_not_reopen` and
`a_till_that_has_lost_its_orders_keeps_one_of_two_payments_with_no_archive`.

**Cost.** A round trip for each `PUT`, or a second if most archives hang. A till goes through its takings once more after this release is
installed, and after its folder is copied.
