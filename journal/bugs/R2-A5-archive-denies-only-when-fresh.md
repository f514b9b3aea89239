# For the first 10 s of a cut, an archive denied payments that had receipts (A5)

- **Cause:** a timer decided that the archive was level. A list says how far it reaches and whether it is `fresh`, but a 404 about a payment or a bundle said neither.
- **Fix:** before such a 404 the archive calls the roll of the validators, as it does for a fresh list, and looks again. If it cannot, it answers `catching_up`. A held question calls the roll once, at its end.
- **Test:** `an_archive_that_has_just_been_cut_off_denies_no_payment`.
- **Cost:** a denial waits for a shared round of greetings. No other answer costs anything more.

| Other option | Why not |
|---|---|
| A shorter timer | It only shortens the wrong answer. |
| Make every list fresh | Each ordinary request would pay for it. A client that acts on an absence asks for `fresh`. |
