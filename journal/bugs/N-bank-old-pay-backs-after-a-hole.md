# After lost history, rebuilt books owed old pay-backs for ever, and those shut out new ones

Status: fixed

**Found by.** A tester of [the operator's procedures](../testing/operators-skips-and-alerts.md).

**How it showed.** A payer had had 64 payments paid back. Every archive lost its disk, and later the bank lost its books. That payer's next payment to no account was neither credited nor paid back.

**Cause.** Only the books knew that a pay-back was final. Rebuilt books sent each again, and nobody had its receipt any more. A round took only a payer's oldest 64.

**Fix.** The end of a pay-back is an entry of the journal. A payer's next turn goes on after the last payment that was tried.

**Tests.** `pay_backs_that_never_finish_keep_no_other_from_its_turn`, `the_end_of_a_pay_back_is_news_for_the_journal` and `money/old-pay-backs-after-a-hole`.

**Cost.** A new kind of entry, and one write of the journal for each round that finishes a pay-back.

**What remains.** A bank that has lost both copies can still [repeat for ever](N-bank-pay-back-outlives-its-receipt.md) a pay-back whose receipt every archive has lost. That pays nothing twice, delays others by a round, and raises the new alert `BankPayBacksFailing`.
