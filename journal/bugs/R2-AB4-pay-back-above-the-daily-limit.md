# AB4. A till does not pay back a payment that is larger than the shop's daily limit

**Promise.** D33, D54 (a given-up sale keeps money).

**Trigger.** The shop's daily limit is 99. It gives up a sale of 100, and the customer pays it.

**Seen.** The event says `given_up`. After 25 s nothing has gone back, with none of the day's limit used; the log warns "only 99 more can be spent today". By reading, no later day helps; midnight was not run.

**Control.** With a limit of 100 it goes back.

**Cause.** Pay-back 0 must be for all that is left (crates/payer/src/judging.rs:135), and counts against the limit (`Standing::grant`, crates/bank/src/books/standing.rs).

**How often.** 2 of 2 runs; the control passed 1 of 1. Found by a tester (a model).

**Open.** No fix has been tried. The test that is expected to fail is `open-bugs/pay-back-above-the-daily-limit.py`.
