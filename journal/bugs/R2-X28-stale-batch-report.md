# X28. A killed or refused batch left an earlier run's report

Status: fixed

**Found by.** A tester of the clients (a model) gave the lead, and the fixer (a model) showed it.

**How it showed.** After a refused run, the last run's report was still in place. After a killed one, it could say `not_signed` of rows that had since been paid.

**Cause.** The report was touched only at the end of a run.

**Fix.** A run first removes the file, if that begins as a report does. Any other file stays until a report replaces it, so swapping `--batch` and `--report` destroys nothing.

**Tests.** `a_run_that_is_killed_or_refused_leaves_no_earlier_report` in `crates/cli`.

**Cost.** A refused run loses the earlier report of that name. Running that batch again writes it anew.
