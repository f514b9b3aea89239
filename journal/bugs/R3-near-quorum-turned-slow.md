# When a near quorum turned 800 ms slow, payments took up to 3.7 s

- **Found by:** the check among liars (a model), with `overload/slow-quorum`. It had been 901 ms. The guess was that the silence passed for an outage, and that was wrong.
- **Cause:** a relay lets 768 payments leave into a silence, which was meant to be a second's worth of the smallest bundles, each counted as 16. A later change made cuts cheap on a quick path, and judged the path only by its answers.
  With none coming, a gateway went on cutting 270 bundles a second, which by arithmetic uses that room up in 180 ms. The simulator's tests began on a path of 80 ms, where cuts are not cheap.
- **Fix:** with nine tiny bundles unanswered, where three are usual, cuts are as far apart as on a long path (`crates/relay/src/cadence.rs`).
- **Tests:** `a_near_quorum_that_suddenly_takes_most_of_the_second…` in `crates/sim/tests/relay/cadence.rs`, and `overload/slow-quorum`, unchanged. Its slowest payment took 1,502 ms before and 844 after, in one run each on a busy machine. Without the fix the simulator shows a wait of only 100 ms, so hedges may have done the rest.
- **Cost:** during a hiccup on a quick path, a payment waits up to 24 ms for its bundle.
