# One start with a validator's folder as `mirror` ruined both copies of a bank's journal

**Found by** a tester of the promises (a model).

**How it showed.** The bank copied the validator's log into its journal and, once the config was put right, into its true mirror.

**Cause.** The mirrored log checked the owner only in a first file with no salt, and then took every file of either folder for its own.

**Fix.** R1's check refuses the folder. The mirrored log also refuses any file that is salted or of a later epoch, since it never makes one.

**Tests.** R1's, and `a_log_whose_files_have_other_names_is_refused_and_not_copied` in `crates/store/tests/mirrored.rs`, which failed without the fix.

**Cost.** None.
