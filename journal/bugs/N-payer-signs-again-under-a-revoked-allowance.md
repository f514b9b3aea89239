# A payer signed again under a revoked allowance

Status: fixed

**Found by.** The simulator: `seeds --wallets --first 33700638` at `2115763f`.

**How it showed.** Three payments for one bill died before the fourth was confirmed, after 172 ms in all.

**Cause.** After a death that it cannot explain, a payer asks the archives and its bank, but waited only for the archives. They answered in 2 ms, and the bank in 83.

**Fix.** If its own payment died by a quorum's noes in round 0, it waits for the bank too, for at most 300 ms.

**Tests.** `a_revoked_allowance_costs_one_payment_although_archives_answer_before_the_bank` and `a_bank_that_hangs_holds_up_the_next_payment_for_less_than_half_a_second`.

**Cost.** If such a death had another cause and the bank hangs, the bill takes up to 300 ms longer.

**The SDK** got the same rule later. It had asked its bank only in the pause after a second death. A user could see that: `pay` left more dead payments, and after `prepare` and `fate` had given `dead`, nothing fetched the new allowance.
Its wait is for `allowance` and not for `bank`, since a bank's refusal fails every bill that waits for the bank. Its tests are `asks its bank once a payment has died under a revoked allowance` and `needs no bank to pay after another device`.
