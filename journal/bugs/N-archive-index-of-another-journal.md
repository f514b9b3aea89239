# An archive believed an index that was built from another journal

Status: fixed

**Found by.** A tester of the operator's tools, by reading, beside [the same fault in a bank](N-bank-books-of-another-journal.md).

**How it showed.** An archive's `journal` is replaced by a copy of another archive's, and its `index` stays. If the index happens to end between two entries of that journal, it is believed, and its
addresses lead to other entries. A ready archive then denied 30 of 600 confirmed sales, by id and by reference.

**Cause.** The index was tied to the journal only by length, and archives have much the same entries in different orders.

**Fix.** A random tag is journalled before each checkpoint, and the checkpoint names it. A checkpoint that is made during a replay names the last tag before it, and a start then checks that no
other run begins between the two. An index that fails this is built again.

**Tests.** `an_index_is_built_again_under_another_journal_of_the_same_length`, `an_index_is_kept_under_its_own_journal`, and `storage/another-journal-under-an-index`.
The first test fails when only the length is compared, and when only the tag is; the second guards against too much, and fails when every index is built again.

**Cost.** A new kind of journal entry, of under 20 bytes a checkpoint. If the last of them rots, the next start builds the index again, and so begins a salvage.
