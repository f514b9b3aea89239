# A removed archive said that it was ready

**Found by** reading the project's own documents (a model).

**How it showed.** It kept running after its removal, and `/ready` stayed 200.

**Cause.** Readiness was decided once.

**Fix.** The archive watches the amendments for its own link key, and tells `Completeness`.

**Tests.** `an_archive_that_has_been_removed_is_not_ready`.

**Cost.** None. It still serves its logs to a successor. On an open network, one that was started again after its removal could still be ready, which was [AC1](R2-AC1-removed-archive-acknowledges-after-a-restart.md).
