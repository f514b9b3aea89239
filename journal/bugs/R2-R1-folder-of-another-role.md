# A node took the folder of another role

**Found by** a tester of the promises (a model).

**How it showed.** A validator on an archive's folder, an archive on a bank's and a bank on a validator's each wrote there and said ready. A bank also deleted settlement statements that lay in `data/books`.

**Cause.** Each role looked only for its own files, and an index removed every file in its folder.

**Fix.** `DataFolder::check`, which comes before any write, now asks whose data the folder holds (`crates/store/src/role.rs`). It refuses one that has another role's and none of the caller's.
An index removes only files that are named as its own.

The check goes by the names of the data. A mark for each role was the other option, but no older folder or backup would have one, so the names would be needed anyway.
A validator and its own witness are not told apart: they keep the same log in the same files, and the folder's lock keeps them from using one at once.

**Tests.** `a_folder_of_another_role_is_refused_and_left_alone` in `crates/cli/tests/end_to_end/folder_formats.rs`, and two in `crates/store/tests/format.rs`.

**Cost.** A few listings at each start. A node with no data yet cannot be given a folder in which statements or a wallet lie.
