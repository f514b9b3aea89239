# One zeroed sector kept a witness down

- **Found by:** a tester of the core (a model).
- **How it showed:** a sector was zeroed where the last sync began. Every start ended with `is damaged`, though the validator's copy was whole.
- **Cause:** the next entry links to the last one, so a log could not open if its last durable header or head was damaged. Dropping that entry would have hidden that it had been there.
- **Fix:** the copy first notes that it owes those entries, as during a resync, and then drops them. The comparison of the logs brings them back. If the other copy lacks them too, the validator refuses to start, as before.
  The log of patches is opened in the same way.
- **Tests:** `a_copy_whose_last_entries_are_damaged_takes_them_from_the_other_and_does_not_do_alone`, and `a_log_with_a_copy_elsewhere_opens_and_knows_what_a_bad_sector_cost_it`.
- **Cost:** none.
