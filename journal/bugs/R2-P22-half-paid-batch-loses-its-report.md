# A half-paid batch that lacked money lost its report

- **Found by:** a tester of [X28's fix](R2-X28-stale-batch-report.md) (a model).
- **Cause:** each run removed the old report, and one that failed its check wrote none.
- **Fix:** a sound batch that was begun gets a report then too. Its other rows are `pending`.
- **Test:** `a_run_that_is_killed_or_refused_leaves_no_earlier_report`.
