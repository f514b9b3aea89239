# An order that changes nothing, and names an old generation, fences nothing

**Found by** the fixer of M5 (a model).

**How it shows.** A freeze replaces generation 1. An unfreeze that names the new generation is delayed. A second freeze names 1 again and gets 200, and the unfreeze then takes effect.

**Why it stays so.** That second freeze is, byte for byte, a copy of the first. A copy must get 200 and change nothing: if it began a generation, a late one would void a newer order, which `replaces` exists to prevent.
A new decision names the generation that it has read, or none, and either fences. `an_order_that_changes_nothing_still_fences_an_older_one_that_comes_late` in `crates/bank` tests both.
