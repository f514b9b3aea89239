# An upgraded bank takes a look-alike of a deposit whose record is lost

Status: open

- **Found by:** a tester of the bank (a model).
- **How it shows:** a bank of `5de9e3f4` loses the record of `Wire-17` in both copies, and is upgraded. `wire-17` is then credited, as it always was by that release. The exact name counts once.
- **Cause:** the books keep only a name's hash. How it looks is worked out from the journal at the upgrade.
- **Why it is open:** refusing every new name would stop that bank's deposits for good. It could fetch the lost deposits from the archives, which was not built.
- **Test:** `look-alike-of-a-lost-record-is-taken` is expected to fail.
