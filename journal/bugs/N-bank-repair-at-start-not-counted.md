# A bank's repair of its journal as it started raised no alert

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Damage to the newest file of one copy was repaired and logged at the start, and `tallyline_bank_repaired_files_total` stayed at 0.

**Cause.** Only the scrubber counted.

**Fix.** The counter starts with the copies that the start repaired, and `BankJournalMended` also fires for a series that begins above 0. A record that a crash left in only one copy is no longer called a repair.

**Tests.** `a_repair_at_the_start_is_counted_unless_a_crash_explains_it`. The alert's rule was not run in Prometheus.
The test fails when the start's repairs are not counted, and when a crash's is.

**Cost.** A bank that is started on a new, empty disk raises that alert for an hour.
