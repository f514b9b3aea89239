# A refused run leaves last month's report

- **Found by:** a tester who followed the manual (a model).
- **How it showed:** `--total 1262.50` was refused, and the old report still said `ACSC`.
- **Cause:** The report was removed only after the options had been parsed.
- **Fix:** A `pay` that fails before it runs finds `--report` among its words, and removes that file if it is a report.
- **Test:** `a_run_that_is_killed_or_refused_leaves_no_earlier_report` end to end.
- **Cost:** None.
