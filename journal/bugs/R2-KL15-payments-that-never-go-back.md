# Three kinds of payment never go back

**Found by** a reader of the manual (a model).

**To a treasury.** This is fixed.

- **How it showed:** the money was settled to that bank, and stayed there.
- **Cause:** the books left the bank's own two accounts out of the unclaimed payments, since a payment of the treasury is a deposit to every reader.
- **Fix:** the bank's second account pays back for both, by the rules for any account that was never opened. `Account::pays_back_from` says so, for banks and wallets.
  A pay-back on the treasury's own line was rejected on paper: one that a suspension bars would hold up a freeze, and a stranger could use up that line.
- **Earlier payments stay.** The manual said that they do, so a bank may have booked them as fees, and a restore must not send them back. A bank's first check under this release marks the time in the log.
  It is an ordinary `Check`, so the last release can still read it.
- **Tests:** `a_strangers_payment_to_the_treasury_goes_back_once_whatever_is_restored` and the three after it in `crates/bank`, and `a_payment_to_a_treasury_goes_back_though_its_bank_has_lost_both_disks` on real processes.
- **Cost:** a customer can no longer pay a fee to the treasury. A wallet of the last release gets the money, but does not take it for that bill's pay-back.

**Over 2⁴⁸.** A pay-back uses up as much of the address's line as it returns, and a line is finite. So there must be a bound, or a stranger could ruin an address with two payments. Opening the account gives it the money.

**A pay-back.** Its payee had an allowance, so that account is unknown only after a skip. Sending it back would take the money from its owner. It waits until the account is opened again.
