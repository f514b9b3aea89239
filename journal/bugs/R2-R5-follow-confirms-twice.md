# `follow --json` confirmed a payment twice

**Found by** the tester who checked a record against every promise (a model).

**How it showed.** After a late vote there was a second `confirmed` line for one id, and nothing marked it. With 150 validators that happened to all of 41 payments.

**Cause.** A narrowed range was written as `confirmed`, on purpose, though the help promised one such line and the text form said `narrowed`. Every checker had been written to allow for it.

**Fix.** The line is called `narrowed`. The lab and the black box judge its times as before.

**Test.** The first test of `crates/reader/tests/reader/bounds.rs` now asserts the lines too.
