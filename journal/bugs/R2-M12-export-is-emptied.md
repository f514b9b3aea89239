# An export whose manifest was missing was emptied

**Found by** a tester of readers, archives and settlement (a model).

**How it showed.** With `export.json` moved aside and no source up, `settle` cut every log and all the bodies in `books/log` to nothing, and then failed. An older manifest over newer files lost the newer part in the same way.

**Cause.** Whatever lay beyond the manifest was taken for the leavings of an interrupted run, and cut off before anything had been fetched.

**Fix.** One type, `Appender`, writes an export's files. It passes over frames that are there already, and copies any others to `set-aside/`, durably, before it shortens a file.
An extension first reads its own files' tails, with the checks that any source gets, so the manifest is rebuilt with no network.
Refusing a folder with no manifest would have been simpler, but cannot tell an older manifest from a kill.
The other files that `audit` and `settle` replace are indexes, and outputs that the user names.

**Tests.** `crates/audit/tests/audit/tails.rs`.

**Cost.** A tail is checked again at each run until it is under the manifest. Nothing empties `set-aside/`.
