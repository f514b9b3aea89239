# After a refused start, a backup could not be upgraded

**Found by** a tester of the upgrade's fixes (a model).

**How it showed.** A bank was started on empty folders, and stopped for lack of its opening orders. With its backup copied in, `migrate` found nothing of format 1, and the bank asked for `migrate`.

**Cause.** The start had left `FORMAT-2`, and `migrate` looked no further.

**Fix.** Only format 1's books have a log, so that shows such a copy. `migrate` reads it, and takes the numbers away only if it can.
It refuses a copy over a bank that is already upgraded, since the other folder may have the only whole journal. Given `--statements`, it never succeeds for a bank that it leaves without opening orders.

**Test.** `test_a_backup_may_be_copied_over_what_refused_starts_have_left` and `test_a_bank_that_cannot_start_is_never_said_to_need_no_upgrade` in `upgrade/test_short_records.py`.

**Cost.** `migrate --statements` fails for a bank that was founded in format 2, where it used to do nothing. A backup that has no books must go into empty folders.
