# `pay` may exit before the archives have its receipt

Status: open

**How it showed.** Only by reading. It matters when a liar's vote in the receipt is in no log, since the payee's bank may then need the
receipt.

**Cause.** `pay` does not wait for the queue that hands receipts to the archives. The receipt is saved, and goes when that wallet is next
used, or when the payee's till is given it.

**Fix.** None yet.

**Tests.** None yet. It has not been reproduced.

**Cost.** None.
