# M1. A bank that is restored as documented pays its shops' final sales back

Status: fixed, given a true `complete`

**How it showed.** With both disks lost, a bank refused 783 orders to reopen a shop's account while it caught up, and meanwhile paid back
48 of the shop's 145 confirmed sales. Nobody lied.

**Cause.** A new journal has no open account, and the bank paid back whatever was confirmed after that journal was made.

**Fix.** [Markers](../banks/markers.md). A restored bank learns from the validators that it once took orders which its journal lacks. It then
takes orders from its first moment, keeps what is paid to other accounts, answers 503 for them, and pays nothing new back until the operator says `complete`.

**Tests.** `cli: a_bank_that_has_lost_both_disks_returns_no_sale_and_says_what_it_waits_for`; `bank: a_restored_bank_pays_nothing_back_until_its_accounts_are_complete`.
`bank/restored-bank-pays-back` and `known/bank-recovery-pays-back-sales`, each with `complete` added, show the bug before the fix and pass after it.
The Rust tests have not been run without the fix.

**Cost.** After the loss of both disks, pay-backs wait for the operator. See also [M2](M2-credited-and-paid-back.md).

**What remains.** An operator who says `complete` with an account missing has its payments sent back. `bank/complete-with-an-account-missing` shows that.
