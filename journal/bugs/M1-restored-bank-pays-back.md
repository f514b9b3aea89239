# M1. A bank that is restored as documented pays its shops' final sales back

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With both disks lost, a bank refused 783 orders to reopen a shop's account while it caught up, and meanwhile paid back
48 of the shop's 145 confirmed sales. Nobody lied.

**Cause.** A new journal has no open account, and the bank paid back whatever was confirmed after that journal was made.

**Fix.** [Markers](../banks/markers.md). A restored bank learns from the validators that it once took orders which its journal lacks. It then
takes orders from its first moment, keeps what is paid to other accounts, answers 503 for them, and pays nothing new back until the operator says `complete`.

At first that rested on the operator. A `complete` with an account missing sent back all that the account had been credited, and so made money, and
one that was meant for an earlier restore did the same. Now an account is opened only once a confirmed marker names it, and the bank never sends back
a payment to a named account. `complete` must also give the restore's number, which is where the highest marker ends that the journal lacked.

| What lost | Why |
|---|---|
| Never pay back what is older than the restore | A payment to an account that was never open would stay for ever. Later payments to the missing account would go back, and older disks that returned would credit them. |
| A count or digest of the accounts, stated by the operator | It comes from the same list that has the mistake. |
| A digest in each marker | It cannot show that one set holds another, and a restore that is cut short, or takes on a new customer, has another set. |

Names are lost with the markers that a skip passes. A bank that has ever skipped therefore follows the first of those rules as well.

**Tests.** `cli: a_bank_that_has_lost_both_disks_returns_no_sale_and_says_what_it_waits_for`; `bank: a_restored_bank_pays_nothing_back_until_its_accounts_are_complete`.
`bank/restored-bank-pays-back` and `known/bank-recovery-pays-back-sales`, each with `complete` added, show the bug before the fix and pass after it.
Both Rust tests fail without the wait for `complete`. The second did not, once names covered its case, and now also has a payment to an account with no name. For the names: `an_account_that_the_operator_leaves_out_has_nothing_paid_back_and_holds_up_no_other_pay_back`,
`a_bank_that_has_skipped_the_names_of_its_accounts_pays_back_only_later_payments`, `cli: an_operator_who_leaves_out_an_account_or_repeats_an_old_complete_makes_no_money`, and
`no_payment_is_both_credited_and_paid_back_whatever_is_restored`, whose operator now says `complete` at random. `bank/complete-with-an-account-missing` went from BUG to ok.
The second fails without the rule for a skip, and the other three without the names.

**Cost.** After the loss of both disks, pay-backs wait for the operator. A marker has room for three names, so a bank opens at most three new accounts in a round trip, where it was
1,024: by arithmetic, 100,000 take two hours at 200 ms. Deposits wait their turn behind them. Accounts that are opened again after a restore go in bulk as before.
The markers, the books and `complete` have a new form. See also [M2](M2-credited-and-paid-back.md).

**What remains.** A payment to an account whose opening was ordered, never answered and then not repeated waits until it is opened. After a skip, disks from before it
must not be used again, as the operations guide says.
