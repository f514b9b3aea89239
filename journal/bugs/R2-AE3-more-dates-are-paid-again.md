# More months and days were paid again once they were saved as dates

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

**Found by** a tester of the clients (a model).

**How it showed.** Batches paid both `01/2027` and `2027-01-01T00:00:00`, both `Okt 2027` and `46661`, both `June 7 2027` and its serial number, and seven more such pairs.

**Cause.** The fix of AB1 added to a list of spellings, which knew one form of midnight and few short names of months.

**Fix.** Both references are read as dates, by [the rule for spellings that no list has](R2-spellings-that-no-list-has.md).

**Test.** `a_bill_is_known_by_what_no_program_changes_in_either_order_and_kind_of_file`.
