# A journal's folder could stop saying whose it was

**Found by** a reader of the code (a model).

**How it showed.** A test emptied a mirror's oldest file, and another bank did not refuse it as foreign.

**Cause.** Only the first record named the owner.

**Fix.** The name of an empty file in each folder names it too, from the next start on.

**Test.** `a_journal_whose_oldest_file_is_empty_is_still_refused_to_another_bank` in `crates/bank`.

**Cost.** None.
