# `refund` handed its receipt to no archive

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** By reading, and then in a test. A refund whose receipt has a liar's hidden vote would not be credited to its payee until the shop next paid somebody.

**Cause.** The command opens its wallet without resuming unfinished payments, and that option also turned off the queues that hand receipts over. With no queues, the hand-over reported success.

**Fix.** A wallet always has those queues. The SDK's always had.

**Tests.** `a_wallet_that_resumes_nothing_still_hands_over_its_receipts`.
It fails without the fix.

**Cost.** Commands that only read a wallet also offer the archives what they lack, without waiting for them.

**What remains.** Nothing.
