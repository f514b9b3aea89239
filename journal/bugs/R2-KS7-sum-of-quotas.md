# Thirty banks at their quotas could exhaust every validator

- **Found by:** a reader of the journal (a model).
- **How it showed:** in a test, twelve banks each got their whole quota. At full size some thirty would make a slice of the checkpoint too large for the witness.
- **Cause:** each bank was bounded, and their sum was not.
- **Fix:** once all banks hold eight quotas, only those with less than a sixty-fourth of theirs may add ranges. So 150 banks hold at most about eleven. `BankNearQuota` also goes by the sum.
- **Rejected:** an equal share for each bank that holds anything. Banks that join one by one would still reach thirty quotas.
- **Test:** `many_banks_together_get_eight_quotas_and_then_a_small_share_each`.
- **Cost:** a network with over 537 million accounts and holes must raise `ranges_a_bank`.
- **What no rule can do:** one customer with 64 accounts can still use half of its bank's quota. A validator cannot tell those from 64 customers, and only the bank opens accounts. The other half is kept for accounts with few holes.
