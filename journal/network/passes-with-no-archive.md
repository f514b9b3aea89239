# Who may say that a pass still holds

This supersedes the last point of [AF2](../bugs/R2-AF2-superseded-bank-vouches-for-a-pass.md).

**The problem.** A delivery node stores nothing, so it asks whether an account's pass has been voided. With every archive down it asked the account's bank, and kept an open stream on that word.
A bank's process learns of its successor only from the archives, so a superseded one vouched for a replaced key. The word was also of little use: it opened no stream, so one restart of a delivery node silenced its tills, while `status` said that they heard.

| Option | What is wrong with it |
|---|---|
| Let the bank's word open streams too | That was the first form of the leak. |
| Have delivery nodes watch for revoking cancels among the receipts | One that has restarted has missed them, and a revocation counts from its first votes, before it has a receipt. |
| Have delivery nodes follow the logs | That makes each an archive. |
| Delete the bank's word | On a closed network, tills hear nothing while every archive is down. |

**The choice** is the last. Silence costs time, and the payer can still hand over the receipt. The till says that it is cut off, and `status` now says so too.

The node also had a rule of its own for the archives: a majority, or else most of those that answered within half a second. It now uses the common poll, so a pass needs a majority.
That costs no till its payments, since one that gets 503 from the delivery nodes reads the remaining archive, which judges the pass by itself. It does put those tills' load on that archive.

## Passes that count no removals

A pass says how many removals its signer knew by the microseconds of its expiry. Those of `5de9e3f4` say nothing, and were voided by no removal, though the removed node may have seen them. They now count as knowing none.
So a bank must be upgraded before the archives and delivery nodes, if a node has ever been removed. One such pass in 60,000 falls on a microsecond that looks like a count. Nothing in its bytes tells it from a new one, and it lasts until its expiry.
