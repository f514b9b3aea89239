# A lost index and a read error changed a cut-off

**Found by** a tester of the fixes to read errors (a model).

**How it showed.** The only archive with a receipt started without its index, while a sector could not be read. It was ready, denied the receipt, and `settle --until` left that payment out until the error had passed.

**Cause.** A start with no `index` salvages past a read error, and what was still unread raised an alarm and nothing else.

**Fix.** An unread part counts as an archive that has not been heard. Payments that a receipt could confirm are `catching_up`, their lists have a horizon, a late receipt is not given for a cut-off, and `/ready` is 503.
So such a start gives nothing up, and need not be told from an order. Only moving `damaged-N` away does.

**Tests.** `an_ordered_salvage_comes_back_for_what_a_read_error_hid` checks readiness. The answers were checked on the real programs, with the tester's script.

**Cost.** A sector that is lost for good keeps the archive unready until its operator gives it up.
