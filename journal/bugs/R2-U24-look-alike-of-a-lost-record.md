# An upgraded bank took a look-alike of a deposit whose record was lost

Status: fixed

- **Found by:** a tester of the bank (a model).
- **How it showed:** a bank of `5de9e3f4` lost the record of `Wire-17` in both copies, and was upgraded. `wire-17` was then credited.
- **Cause:** the books keep only a name's hash. How it looks is worked out from the journal at the upgrade.
- **Fix:** such a bank lists the names in its books that no readable record has. It seeks each at the archives, by its payment's id, or in its opening orders, and the hash proves the answer.
  Until then a new name for the same account and amount gets 503. The dates of lost payments of format 1, which stop a deposit under such an id, now come from the books too.
- **Weighed:** reading every feed again is less code, but keeps the bank down for as long as a restore, and would not notice a name that the archives have lost too.
- **Test:** `older_books_take_no_look_alike_of_a_name_that_only_a_lost_record_had`. It was later seen to fail without the refusal, and without the search for names.
- **Cost:** at that bank's first start, one more reading of its journal and books. If the archives have lost the payment too, that amount can be moved for that account only in parts.
