# A reference that was garbled in two ways was paid twice

Status: fixed, but open for dropped accents and the code pages of DOS

**Found by.** A tester of the clients' fixes (a model).

**How it showed.** Batches paid both `MÃ¤rz` and `M?rz`, both `M??rz` and `M?rz`, and both `Dvořák` and `Dvoøák`.

**Cause.** A row was compared only with spellings that are one step from its own, and no step read one older encoding as another.

**Fix.** A reference is mended first, and each result is garbled in every known way, which now includes that step. A row with a `?` is compared with the wallet's history with each run of marks taken as one.

**Test.** `a_reference_is_looked_up_as_it_was_before_an_encoding_or_a_format_changed_it`.

**Cost.** More look-ups for a reference that is not ASCII. Two bills to one payee that differ only in the length of a run of `?` are taken for one.

**What remains.** `Łukasz` and `Lukasz` are two bills, as are `März` and `M├ñrz`. The library of encodings has neither table. `a_reference_is_looked_up_without_its_accents…` is expected to fail.
