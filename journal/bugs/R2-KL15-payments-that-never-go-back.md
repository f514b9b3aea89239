# Three kinds of payment never go back

**Found by** a reader of the manual (a model).

**To a treasury.** This is open. The money is settled to that bank, and shows in its events. A payment of the treasury is a deposit to every reader, so a pay-back from it needs a new rule in banks, wallets and audits together. `a_strangers_payment_to_the_treasury_goes_back` in `crates/bank` is expected to fail.

**Over 2⁴⁸.** A pay-back uses up as much of the address's line as it returns, and a line is finite. So there must be a bound, or a stranger could ruin an address with two payments. Opening the account gives it the money.

**A pay-back.** Its payee had an allowance, so that account is unknown only after a skip. Sending it back would take the money from its owner. It waits until the account is opened again.
