# A bank with no archive denies a credit that it had made

Status: fixed

**Found by.** A tester of banks with no archive and of witnesses.

**How it showed.** In `storage/bank-denies-a-credit`, both its disks went back to after its last marker, and every archive was down. It answered 404 `not_credited`, with no `horizon` (D21).

**Cause.** A bank had been allowed to answer with no archive, since its totals have a horizon. This answer had none.

**Fix.** It has the same `horizon`, read before the books, and its `detail` says that the bank is catching up. The code stays, since wallets wait on it.
The other routes were read for the same fault. Each 200 about an account has the horizon. `unknown_account`, the refusals of a deposit and `/v1/recovery` rest on markers,
without which the bank answers nothing. Orders and pay-backs never waited for the feeds. Releases did, but they count the same in any order.

**Tests.** `bank: a_bank_denies_no_credit_without_a_horizon_while_it_may_lack_some`, and the script.

**Cost.** One more field.
