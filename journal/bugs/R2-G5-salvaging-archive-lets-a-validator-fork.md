# A salvaging archive let a validator fork

**Found by** a tester of keys and validators (a model).

**How it showed.** Both disks of a validator were put back. The one archive with its newer seals had a bad sector, and showed the last seal before it. The validator signed old numbers again.

**Cause.** The archive answered from its new journal alone, though the damaged one had later records.

**Fix.** A salvage notes the newest genuine seal of each log, whether or not it can copy it, and the archive shows that. It does not answer if the log may go on under an unknown key, or in an unreadable part after its last record.

**Tests.** `a_validator_is_shown_its_newest_seal_though_that_is_still_in_the_damaged_journal`, `an_ordered_salvage_comes_back_for_what_a_read_error_hid` and `a_backup_is_kept_until_what_a_new_key_signed_has_been_copied`.

**Cost.** After a power cut, a validator waits for such an archive until it can read or check that part, or its operator moves the `damaged-` folder away. Seals whose only bytes are destroyed are shown by nobody, as with a lost disk.
