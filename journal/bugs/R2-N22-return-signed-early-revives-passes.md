# A return that was signed before the removal was published revived passes

**Found by** a tester of the operator's tools (a model).

**How it showed.** Validators signed an archive's removal at version 1, and its return at version 2. As the two were published, an earlier pass got 204, then 401, then 204.

**Cause.** `Drafts::record` compared a draft's removals with those of the published amendment alone.

**Fix.** It also compares them with the drafts that the validator has signed. Any two quorums share an honest validator, so that covers any two amendments that take effect.

**Test.** `nor_if_it_has_signed_the_removal_and_that_is_not_published_yet`, in `crates/protocol/tests/removals.rs`, failed without the fix.

**Cost.** Voiding an abandoned removal takes the next multiple of 16 as its version, and so voids passes once.
