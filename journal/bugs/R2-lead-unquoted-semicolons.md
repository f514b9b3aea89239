# Reports left semicolons unquoted

- **Found by:** a tester of the clients (a model).
- **How it showed:** a statement had `x;=1+1;y` bare, which a spreadsheet that also splits at semicolons may run. No spreadsheet was tried.
- **Cause:** `sheet::rows` and `sheet::field` quoted by different rules.
- **Fix:** they share one.
- **Test:** `a_written_cell_is_quoted_if_any_delimiter_would_split_it`.
