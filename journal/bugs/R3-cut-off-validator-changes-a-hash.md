# A cut-off validator made two banks' statements differ

**Found by** a tester of the bank (a model).

**How it showed.** One bank settled while a validator was cut off, and another once it was back. Both exited with 0, with equal payments and positions, and different hashes from then on.

**Cause.** The hash covered each log's last seal before the cut-off, and the absent validator had gone on sealing.

**Fix.** The hash of a statement up to a cut-off covers that time and the figures, in Rust and in the SDK. [The decision](../readers/cut-offs-by-the-logs.md) has the options and the cost.

**Test.** `a_bank_that_lacks_the_end_of_a_log_gets_the_same_hashes`, and a third statement in `vectors/statements.jsonl`.
