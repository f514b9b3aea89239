# New disks in turn dropped a timely receipt

**Found by** a tester of the archives (a model).

**How it showed.** A liar hid a vote, and later logged another. An archive on a new disk did not copy the receipt with the first, so a cut-off could change.

**Cause.** An earlier receipt was taken only if it had a voter that the archive had not seen at all.

**Fix.** It is enough that no imported receipt has that voter. That still bounds the receipts of a payment by the number of validators.

**Test.** `a_timely_receipt_outlives_each_disk_in_turn_after_its_liar_has_logged_a_late_vote`.

**Cost.** None. Of two hidden votes of one liar, the first to be handed in is kept. That gives it no more than handing one in late does.
