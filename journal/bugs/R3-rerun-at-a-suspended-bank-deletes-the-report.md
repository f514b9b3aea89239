# A rerun at a suspended bank deletes the report

- **Found by:** a tester who followed the manual (a model).
- **How it showed:** A half-paid batch was run again, as its message advised. The report was removed, none was written, and the message said to mend the file.
- **Cause:** A suspension counted as a fault of the file.
- **Fix:** The check gives an `Objection`, which is the file's, the bank's or a lack of money. Only the first leaves a begun batch with no report.
- **Test:** `a_begun_batch_has_its_report_while_a_bank_is_suspended` end to end.
- **Cost:** Such a run exits with 1, where it was 2.
