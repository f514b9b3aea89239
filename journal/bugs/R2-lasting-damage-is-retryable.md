# A wallet called lasting damage retryable

Status: fixed

**Found by.** A fixer of the wallet (a model), by reading.

**How it showed.** A lost file of the log, a damaged index that cannot be removed, and a file in a folder's place all had `retry` true.

**Cause.** `Error::retry` did not look inside a store's error.

**Fix.** It does. A lost file is `DamagedLog`, which says how to restore. A full disk and a read error stay retryable, since they may pass.

**Tests.** `lasting_damage_is_not_worth_a_retry_and_a_full_disk_is`.

**Cost.** None.
