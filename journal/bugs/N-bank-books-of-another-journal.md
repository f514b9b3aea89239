# A bank believed books that were built from another journal

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A bank that had lost both disks was started on empty folders. A backup of its journal then turned up and was put back. The bank never became ready, and
logged the words for lost history. An operator who obeyed them and skipped got a limit that lacked all 201 payments received.

**Cause.** The books named their place in the journal only by a count of entries. Shorter books of another journal were believed, and the backup's tail was replayed over them.

**Fix.** Each write to the journal has a random tag, and the books keep the last one with their count. If the journal has another there, the bank says to move `books` aside.
A hash of the last entry would not do, since two journals can have the same entry at the same count.

**Tests.** `a_bank_refuses_the_shorter_books_of_another_journal`, which fails when only the count is compared, and `money/better-backup`.
`a_bank_refuses_books_from_before_a_restore_beside_a_whole_mirror` also fails when only the count is compared.

**Cost.** 16 bytes an entry. The formats of the journal and the books changed. A start reads one more entry, and refuses if both copies of that one are damaged.
