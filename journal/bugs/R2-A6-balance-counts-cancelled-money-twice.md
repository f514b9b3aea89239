# A6. A balance counts cancelled money twice

Status: fixed

**Found by.** A tester of the wallet (a model).

**How it showed.** One device cancelled the second of two unsent payments. Another then showed 1,500.00 for an account that owned 1,000.00, and its batch check passed a file that it could not pay.

**Cause.** An archive's proofs stop at the first point that is not settled. So the second device took the cancel's points for unused, though the bank had already raised the limit for them.

**Fix.** What the bank has released beyond the wallet's own proofs comes off the unclaimed points. The SDK already reckoned from the bank's total. Fetching the cancel's proof was the other way, but many cancels have none.

**Tests.** `another_devices_cancel_above_an_unsent_payment…` in `crates/payer/tests`.

**What it costs.** Nothing.
