# A pay-back that a suspension barred waited long after the resumption

- **Found by:** a tester of the bank (a model).
- **How it showed:** the pay-back had not gone 60 s after the resumption, and would have waited 36 minutes.
- **Cause:** each attempt was charged to the pay-backs' quarter, even one that no validator would vote for.
- **Fix:** a suspended bank signs no pay-back to another bank. One that was on its way when the bank heard of the suspension is not charged again.
- **Test:** `a_pay_back_that_a_suspension_barred_follows_the_resumption`.
- **Cost:** such an attempt may have had some yeses, which the quarter then does not count.
