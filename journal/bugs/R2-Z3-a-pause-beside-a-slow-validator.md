# Beside one slow validator, the start of another's pause costs over a second (Z3)

Status: open. `nor_does_one_that_has_long_been_slow_when_another_stops` in `crates/sim/tests/load/overload.rs` is expected to fail.

- **Found by:** a tester that recorded clients' requests (a model). `5de9e3f4` has it too.
- **How it showed:** at 300 payments a second, one validator of six answered 600 to 750 ms late throughout. Payments made just as another paused took up to 1.33 s.
- **Likely cause,** read and not traced: the slow one is spared while the quorum can do without it, and is sent what it skipped only at its next answer or probe (`relay/src/fanout.rs`).
- **Not tried,** for lack of time: sparing nobody who answers while the load is light. A bundler's share of the peak nearly counts as light, so a validator that is short of cores would have to be told from one that is far away.
