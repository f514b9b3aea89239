# AB1. A batch pays `01/2027` or `März 2027` again once it is saved as a day or a serial number

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

**Promise.** D53, and payroll.md's rule for respelled dates.

**Trigger.** Pay a CSV with the reference `01/2027`, `04.2027`, `07-2027`, `2027/06`, `März 2027`, `Mai 2027` or `September 5, 2027`. Run it again with that cell as a serial (`46388`) or an ISO day (`2027-02-01`). The script writes these forms; no spreadsheet was run.

**Seen.** Exit 0 and no warning. All 9 wages were paid twice.

**Control.** First paid in the ISO form (`2027-01`), none is paid again.

**Cause.** crates/paperwork/src/cell_dates.rs:11-12 knows only ISO and English day-first forms, so `spellings` and `respelling::values` never tie these to their day.

**How often.** 2 of 2 runs; the control passed 1 of 1. Found by a tester (a model).

**Fix.** `cell_dates::spellings` also gives numeric months, month-first days, and the months' names in six languages. So a row that is a serial number or an ISO day is refused if one of those has a payment. Other languages, and the reverse order, took [another rule](R2-spellings-that-no-list-has.md).

**Test.** `a_saved_date_may_have_been_typed_as_a_month_or_in_another_language`. It was later seen to fail with the fix taken out.
