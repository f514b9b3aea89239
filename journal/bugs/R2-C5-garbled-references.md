# A reference was paid again once its accents were garbled

- **Found by:** a tester of the clients (a model).
- **How it showed:** `Lohn März` and `Lohn MÃ¤rz` were both paid. By reading, so were `46392` and then `2027-01-05`, and `January 2027` and its number.
- **Cause:** the other spellings knew no encodings, and dates in only one form and direction.
- **Fix:** they cover four older encodings, and days and months in ISO or English, both ways. U+FFFD is refused, as are Scandinavian and Polish dates such as `maj-27`.
- **Test:** `a_reference_is_looked_up_as_it_was_before_an_encoding_or_a_format_changed_it`.
- **Cost:** about nine more look-ups for a new row with an accent.
- **Left open:** a letter that was saved as a plain `?` makes a new reference (`open-bugs/question-mark-pays-a-row-twice.py`).
