# Thirty banks at their quotas could exhaust every validator

- **Found by:** a reader of the journal (a model).
- **How it showed:** in a test, twelve banks each got their whole quota. At full size some thirty would make a slice of the checkpoint too large for the witness.
- **Cause:** each bank was bounded, and their sum was not.
- **Fix:** once all banks hold eight quotas, only those with less than a sixty-fourth of theirs may add ranges. So 150 banks hold at most about eleven. `BankNearQuota` also goes by the sum.
- **Rejected:** an equal share for each bank that holds anything. Banks that join one by one would still reach thirty quotas.
- **Test:** `many_banks_together_get_eight_quotas_and_then_a_small_share_each`.
- **Cost:** a network with over 537 million accounts and holes must raise `ranges_a_bank`.
- **Open:** one customer with 64 accounts can still use half of its bank's quota. A validator cannot tell those from 64 customers, and only the bank opens accounts. The other half is kept for accounts with few holes.
  `one_customers_accounts_leave_a_neighbour_all_of_its_holes` is expected to fail. A limit equal to the free room was built, and passed it. But with that test's quota of 480, five accounts then left a neighbour 40 holes of 80,
  and eight left it no room for its first payment. That is worse, so it was undone.
  A real fix has the bank put each account's share in its allowance, which is a new format.
