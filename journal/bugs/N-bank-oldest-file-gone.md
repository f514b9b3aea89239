# A bank did not start once its oldest file was gone from both copies

Status: fixed

**Found by.** A tester of [lost files of a bank's journal](../testing/lost-files-of-a-banks-journal.md).

**How it showed.** The bank had whole books, and needed nothing in that file. It refused to start, with `record 0 is damaged or missing in both copies`. Without any other old file it went on, as the guide says.

**Cause.** A log that lacks its oldest file looks pruned, which a journal never is, so it was refused outright. A running bank that opened its logs again without that file would have stopped at its next scrub.

**Fix.** Both folders get an empty file in its place, and its records count as lost, like those of any old file. The file names the journal's owner, but the books do too, and they must match an entry of the journal by its random tag.
So the bank goes on only with its own books, and raises `BankJournalLost`. A file that neither copy had is no longer counted as repaired.

**Tests.** `store: the_oldest_file_can_be_gone_from_both_copies_and_a_backup_brings_it_back` and `a_bank_whose_oldest_file_is_gone_from_both_copies_goes_on_only_if_it_has_its_books`. Both fail without the fix.

**Cost.** None.

**What remains.** If the books are lost too, the bank refuses to start, and needs a backup of that file or a restore.
