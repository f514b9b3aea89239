# KC18. Damaged takings stopped a till until someone moved them

Status: fixed

**Found by.** A model that listed what the project's own documents admit.

**How it showed.** With one bit changed in `takings`, a till failed at that taking after every start.

**Cause.** Nothing made them again. Moving the folder aside also lost the receipts that no archive had yet.

**Fix.** A taking that fails to read back leaves a note. The next start copies those that still read back into new takings, in order, and the archives bring the
rest. The damaged folder is kept. A mark from before the damage still holds, and a later one is refused. A start from a bare number above 0 is still refused,
since it could not tell.

**Tests.** `damaged_takings_are_made_again_and_keep_the_receipts_that_no_archive_has`.

**Cost.** Damage that shows while a till runs takes a restart. That start verifies every receipt once.
