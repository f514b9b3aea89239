# A row was paid twice when `01.2027` became `1.2027`

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** Batches paid both of those, both `2027-01-05` and `2027-01-05 00:00:00`, and both `1234567` and `1,234,567`.

**Cause.** Other spellings came from a list of formats, which can never be whole.

**Fix.** A reference that is a number or a day is reduced to its runs of digits, without padding, separators or a tail of zeros. So is each such reference in the wallet's history, and the two are compared.

**Tests.** `a_number_or_a_day_is_paid_once_however_it_is_written`.

**Cost.** `2027/1` is refused after `2027-01` to the same payee.
