# The explorer listed cancels as money received and paid

Status: fixed

**Found by.** A tester of wallets and tills.

**How it showed.** After a restore, an account that nobody had paid seemed to have received 9,999.00 EUR (`wallet/explorer-counts-cancels`).

**Cause.** Only a payment's own page told a cancel from a payment.

**Fix.** Every list calls it a cancel, and shows "no money" in place of its amount.

**Tests.** "lists a cancel as no money" in `explorer.test.ts`, and the script.

**Cost.** None.

**What remains.** Nothing known.
