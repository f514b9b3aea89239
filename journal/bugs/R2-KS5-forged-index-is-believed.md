# A settlement believed a forged index

**Found by** a reader of the project's own documents (a model).

**How it showed.** The manual told users to delete the index of books that they were handed, since `settle` would believe it.

**Cause.** Nothing signs the index, and it was accepted if it named the last statement's hash.

**Fix.** Its note has the fingerprint of the folder in which it was made. In any other folder it is made again, by rechecking every statement.
Books on a disk that a forger wrote keep their fingerprint, so they must be copied first.

`verify --kind statement` still passes a statement whose figures and hash were both changed, and says that it has not recomputed it. No fix is possible from the file alone: the figures follow from the log, which `settle --check` reads.

**Test.** `books_that_were_made_in_another_folder_are_not_believed` in `crates/audit/tests`.

**Cost.** The first `settle` after a copy, a restore or this upgrade takes as long as `settle --check`.
