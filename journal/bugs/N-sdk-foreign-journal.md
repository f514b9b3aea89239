# The SDK answered from the journal of another network or account

Status: fixed

**Found by.** A tester of wallets and tills.

**How it showed.** On a test network's journal, a till called a live order `paid` that nobody had paid. On another account's it missed a payment, and a wallet showed the other's balance (`wallet/sdk-till-on-a-foreign-journal`).

**Cause.** No journal said whose it was, and requests, cursors and limits are believed as they are read.

**Fix.** The first line of a journal or a mirror names the network, the account, and whether it is a wallet's or a till's. Any other owner is refused with `wrong_account`.
The Rust till has a folder for each network and account, and the Rust wallet verifies its first allowance.

**Tests.** "refuses the journal or the mirror of another account, network or kind" in the SDK's `checkout.test.ts`, and the script in its three forms.

**Cost.** One more line in each journal.

**What remains.** Nothing known.
