# A reference was paid again once its accents were garbled

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

- **Found by:** a tester of the clients (a model).
- **How it showed:** `Lohn März` and `Lohn MÃ¤rz` were both paid. By reading, so were `46392` and then `2027-01-05`, and `January 2027` and its number.
- **Cause:** the other spellings knew no encodings, and dates in only one form and direction.
- **Fix:** they cover four older encodings, and days and months in ISO or English, both ways. U+FFFD is refused, as are Scandinavian and Polish dates such as `maj-27`.
- **Test:** `a_reference_is_looked_up_as_it_was_before_an_encoding_or_a_format_changed_it`.
- **Cost:** about nine more look-ups for a new row with an accent.

## What that missed

A second tester of the clients (a model) paid rows twice with `M?rz`, with a garbled pain.001, with `Martí`, whose last byte becomes a soft hyphen that is trimmed, and with `05 January 2027`.

- **Fix:** the encodings' spellings now apply to pain.001 too, and include `?` for a letter or a byte. Since nothing says which letter a `?` was, a new row that has one is compared with the wallet's whole history.
- **Test:** `a_row_is_not_paid_again_when_it_loses_or_regains_a_letter`, and more cases in the one above.
- **Cost:** that pass over the history, only for such rows.
