# A doubted payment was reported as no payment

- **Found by:** a tester of the tills (a model).
- **How it showed:** A till's code had expired, and it held a payment for a server's later code. The SDK said `expired` with no `isSalePaid` until someone called `next`. Rust, with most archives down, said unpaid with no `holdup`, and refused a refund for good.
- **Cause:** Both took "I have heard every payment" for "I know the sale", though the later code may have been given up.
- **Fix:** `Verdict::may_be_paid`, and `mayBePaid` in the SDK. While it holds, the till asks the archives, and otherwise gives a `holdup` or null.
- **Test:** `a_till_that_doubts_another_codes_payment_does_not_call_the_sale_unpaid`, and "an expired request's till learns of a payment for a code that could have been given up".
- **Cost:** A question to the archives for such a sale.
