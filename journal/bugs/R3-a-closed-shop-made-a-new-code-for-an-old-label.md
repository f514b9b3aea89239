# A closed shop made a new code for an old label

- **Found by:** a tester of the tills (a model).
- **How it showed:** Given a new expiry for an expired label, a till that knew of its closing made a code, which was paid.
- **Cause:** The checks for a closed account and a replaced key asked whether the label was new, and not the code.
- **Fix:** All three checks before a code share one test of whether it is new.
- **Test:** `a_closed_shop_opens_no_sale_five_seconds_later_nor_after_a_restart_with_no_bank`, and "a closed shop opens no new sale, and still shows its old ones".
- **Cost:** None.
