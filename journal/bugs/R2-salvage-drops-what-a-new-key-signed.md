# A salvage dropped what a new key had signed

**Found by** a tester of the core (a model).

**How it showed.** An archive was given a backup of `journal` without `amendments`, and started first. It logged `salvaged`, renamed the folder, and then advised skipping the records that it had left there.

**Cause.** A key that was not known yet counted as a forgery.

**Fix.** If any entry of any kind cannot be checked for lack of a key, the folder keeps its name, and each new key brings another pass. Such a record also holds up its log as damage does, so the archive is not ready, and tells others not to skip it.

**Tests.** `a_backup_is_kept_until_what_a_new_key_signed_has_been_copied`.

**Cost.** More passes. A forgery that names a key which never comes keeps the folder in use, and costs a pass at each start.
