# A cut-off archive took a voided pass for 10 s

**Found by** the fixer of [the archive that stayed ready](R2-A4-cut-off-archive-stays-ready.md) (a model).

**How it showed.** For the first 10 s of a cut, an archive took any pass that was good when the cut began. D64 says that it is void once the order is in the log.

**Cause.** Passes went by the same 10 s as readiness.

**Fix.** If its logs are over a second old, the archive calls the roll before it takes an account's pass, and refuses if that fails.
Calling it for every request would close that second too, but costs up to 300 ms with 150 validators. Within it, the archive has only what the pass could read a second before.

**Test.** `a_second_after_the_logs_stop_a_pass_is_taken_only_if_the_validators_say_that_there_is_no_more`.

**Cost.** On a closed network, an archive that is over a second behind holds an account's request until it has caught up, for at most 5 s.

**Not changed.** Other answers in those 10 s are true up to the `caught_up_to` that they carry. Whoever concludes that something was not paid asks for `fresh`.
