# A second `damaged-9` stopped an archive

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The page says to bring a backup as `damaged-9`. Beside an earlier `salvaged-9`, the archive stopped with `Directory not empty`.

**Cause.** A salvaged journal always kept its number.

**Fix.** It takes the next number that is free.

**Tests.** `archive: a_second_backup_under_the_same_number_is_salvaged_beside_the_first`.
It fails when the number that is taken is used again.

**Cost.** None.
