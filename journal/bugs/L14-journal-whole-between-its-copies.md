# L14. A bank refuses a journal that is whole between its two copies

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With one bit flipped in a header of one copy, and one in a later record of the other, the bank said that the record was damaged in both. Putting
back an older backup, as documented, failed in the same way.

**Cause.** A copy was read only as far as its first damaged header.

**Fix.** Both copies have the same headers at the same places. So a header that does not decode is first taken from the other copy, if the chains agree up to it, and the file is indexed again.

**Tests.** `store: a_damaged_header_in_one_copy_hides_nothing_that_the_other_has_lost`, `an_old_backup_mends_a_header_of_the_only_copy_that_has_what_follows`.
`storage/bank-copies-whole-together` shows the bug before the fix and passes after it.
Both Rust tests fail without the fix.

**Cost.** None.
