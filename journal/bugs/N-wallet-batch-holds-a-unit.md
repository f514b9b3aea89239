# A wallet whose bank is down cannot spend the units that led its batches

Status: open

**How it showed.** In a test of the wallet's state. After a batch, a bill for all that is left waits for the bank. So does the last of five bills
that are asked for together and add up to the whole balance. With the bank down it is not signed, and the wallet says so. Nothing is lost.

**Cause.** [A batch](N-wallet-same-instant.md) is led by a cancel of one unit, and only a new allowance brings a cancelled unit back.

**Fix.** None. The plan's hash has no room in a bill, and a payment of nothing takes no point of the line. Leading no batch when the unit is
needed would not help a bill that comes later, and would send a payroll that empties its account one bill to a round trip, with the bank up too.

**Tests.** `a_wallet_spends_its_whole_balance_after_a_batch` passes, and `…_while_its_bank_is_down` is expected to fail.

**Cost.** None.

**What remains.** All of it: one minor unit for each batch since the bank last answered.
