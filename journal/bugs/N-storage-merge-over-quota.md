# A merge that exceeds a quota is never tried again

Status: fixed

**Found by.** A tester of banks with no archive and of witnesses.

**How it showed.** By reading. The index took no more until a restart, though the quota had been raised.

**Cause.** Only `StorageFull` counted as a full disk.

**Fix.** So does `QuotaExceeded`.

**Tests.** `store: a_merge_that_exceeded_a_quota_is_tried_again`.

**Cost.** Free space may not show a quota, so the merge may be tried, and fail, at each load until the quota is raised.
