# An old wallet listed fewer payments and said nothing, and took a lost refund for a new one

Status: fixed

**Found by.** A tester of the clients. The refund was found by reading.

**How it showed.** With only its key, or from a backup, `wallet list` left out paid bills with no warning, and `wallet proof` said that there was no such payment. On a snapshot, `refund --amount` with no `--number` showed the lost run's refund,
and made no second.

**Cause.** The commands did not ask whether the wallet was complete. A snapshot does not know that it is old, so it gave the refund the lost one's number.

**Fix.** `list`, `proof`, `resume` and `cancel` say that the wallet is catching up, and to run `wallet restore`. The libraries have `is_behind` and `isBehind`. Before a refund with no number, both wallets ask the archives for payments that they lack.

**Tests.** The end-to-end test of refunds lists a backup's payments; `wallet/list-hides-lost-payments`, also with `--backup`; `wallet/refund-on-a-snapshot`; and the SDK's "an old journal's refund with no number is the next one".

**Cost.** A refund with no number takes one more question, or a second while an archive hangs.

**What remains.** A snapshot, or an empty journal of the SDK's, cannot know that it is old until an archive or a validator shows it, so its list has no warning. Only a refund with a number means the same on every copy.
