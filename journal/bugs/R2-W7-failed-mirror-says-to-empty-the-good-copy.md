# When its mirror failed, a bank said to empty its data folder

**Found by** a tester of the operator's tools (a model).

**How it showed.** With EIO on every read of the mirror, the bank named no disk, and said `empty this data folder`. That held the only sound copy.

**Cause.** The mirrored log passed on a single log's error, whose advice is for a validator.

**Fix.** It has an error of its own, which names the folder and says to keep both copies.

**Test.** `the_copy_that_does_not_read_back_is_named` in `crates/store/src/mirrored/mod.rs`.

**Cost.** None.
