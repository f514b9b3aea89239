# A reference that was garbled in two ways was paid twice

*Superseded: a batch no longer compares spellings, and [goes by payee, amount and time](../wallets/repeated-rows.md).*

Status: fixed

**Found by.** A tester of the clients' fixes (a model).

**How it showed.** Batches paid both `MÃ¤rz` and `M?rz`, both `M??rz` and `M?rz`, and both `Dvořák` and `Dvoøák`.

**Cause.** A row was compared only with spellings that are one step from its own, and no step read one older encoding as another.

**Fix.** A reference is mended first, and each result is garbled in every known way, which now includes that step. A row with a `?` is compared with the wallet's history with each run of marks taken as one.

**Test.** `a_reference_is_looked_up_as_it_was_before_an_encoding_or_a_format_changed_it`.

**Cost.** More look-ups for a reference that is not ASCII. Two bills to one payee that differ only in the length of a run of `?` are taken for one.

## What that missed

`MÃ¤rz` and then `MŠrz` were both paid, as were `Łukasz` and `Lukasz`, and `März` and `M├ñrz`. Spellings were worked out only from the new row, and a plain or once-garbled row does not say what it was.

**Fix.** A batch also reads the wallet's history once, garbles each earlier reference, and looks for that among its rows (`precedents.rs`). Garbling now includes four code pages of DOS, and accents that are dropped or spelled out.
Comparing only the ASCII letters would have been simpler, but would refuse `Möller` after `Müller`, and every month after the first in Russian or Chinese. So a text is read anew in other code pages only if it is misshapen.

**Tests.** `no_two_spellings_of_one_word_are_both_paid_and_other_words_are`, and `a_reference_is_looked_up_without_its_accents…`.

**Cost.** A batch with any new row reads the wallet's whole log, and so stops at a damaged entry anywhere in it. `Muller` is refused after `Müller` to the same payee. Two more libraries hold the tables.

These are the CPU seconds of the check alone, after 100,000 payments with an accent, in a debug build on a busy machine, from one run each:

| New rows | Before | After |
|---|---|---|
| One | 0.1 | 2.8 |
| 10,000 with an accent | 1.2 | 6.2 |
| 100,000 plain ones, each with the payee and the digits of an earlier payment | 2.5 | 21 |
