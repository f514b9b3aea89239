# A lost index and a read error change a cut-off (open)

- **Found by:** a tester of the fixes to read errors (a model).
- **How it showed:** the only archive with a receipt started without its index, while a sector could not be read. `settle --until` left that payment out, and had it once the error had passed.
- **Cause:** a missing `index` counts as the operator's order to salvage, and what is still unread raises an alarm but no horizon.
- **Fix:** none has been tried. The archive should give a horizon until it has read that part.
- **Test:** `open-bugs/lost-index-and-a-read-error-change-a-cut-off.py`, which is expected to fail.
