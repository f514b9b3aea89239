# Z4. `wallet resume` never ended a knock that the validators had forgotten

Status: fixed

**Found by.** A tester who checked a record of requests against the promises (a model).

**How it showed.** A knock was confirmed ahead of the points in use. Once validators had forgotten it, each `wallet resume` called it pending, and exited with 1.

**Cause.** The Rust wallet never asked the archives about a cancel. It relied on their list of what is settled, which ends at the first point that is not.

**Fix.** It asks about any cancel that starts above that point, as it does about a transfer.

**Tests.** `a_knock_that_validators_no_longer_answer_for_is_looked_up` in `crates/payer`.

**Cost.** A few more questions to the archives.
