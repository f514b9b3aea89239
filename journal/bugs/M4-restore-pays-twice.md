# M4. A declared restore paid a bill twice

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With honest archives that lagged or had a hole, `wallet restore` succeeded, the rent was paid again, and 1,000 was
refunded of a sale of 500.

**Cause.** The wallet took the archives' lists for complete.

**Fix.** A list decides nothing now. The wallet signs only above points that validators' votes show to be taken, and a restore ends only
once a cancel above every known payment has its votes. See [the wallet's turn](../wallets/taken-points.md).

**Tests.** `a_restore_is_not_over_while_a_list_is_short`, `a_floor_does_not_stand_in_for_the_payments_below_it`,
`a_restore_does_not_end_on_the_word_of_an_archive_that_lists_nothing`, and the SDK's "does not end a restore on the word of an archive that
lists nothing". `wallet/lagging-archives` and `storage/restore-ignores-horizon` showed the bug, and now
pass.

**Cost.** A restore needs a quorum and the bank, and one honest archive in place of all of them.

**What remains.** If every archive has lost one of the account's payments, a wallet that has lost it too signs nothing more. It says which
part of its line it is waiting for.
