# A backup that was copied over damaged books was ignored

- **Found by:** a tester of the bank (a model).
- **How it showed:** a bank that had lost a record still did not start. Emptying the folder first worked.
- **Cause:** an index opens its newest manifest, and the manual and the error said only to put the folder back.
- **Fix:** both say to move it aside first. Falling back to an older manifest was rejected, since a passing read error would then roll the books back.
- **Test:** none, since only words changed.
