# `settle --until` counted archives that would not give the timely receipt

- **Found by:** a tester of [an earlier fix](R2-removing-an-archive-changes-a-cut-off.md) (a model).
- **How it showed:** the other archives held a late receipt of the same voters, or ran `5de9e3f4`. They answered 200, and after one new disk the cut-off went from 777 to 0.
- **Cause:** that answer says only that an archive has some receipt.
- **Fix:** an archive counts once it gives a timely receipt back.
- **Test:** `an_archive_that_acknowledges_a_timely_receipt_and_keeps_a_late_one_has_not_saved_it`.
- **Cost:** such a cut-off waits until the archives have copied the receipt from each other, or are upgraded.

The tester also saw that `--receipt` settles a payment from after the cut-off (L21), and hands it to no archive (L24). Both are kept. That option has always been the operator's word that a payment belongs in this statement, wherever its votes lie. The manual now says that every bank must give the same ones.
