# Beside one slow validator, the start of another's pause costs over a second (Z3)

Status: fixed in the simulator, and still seen on real processes, as the last section says. The test is `nor_does_one_that_has_long_been_slow_when_another_stops` in `crates/sim/tests/load/overload.rs`.

- **Found by:** a tester that recorded clients' requests (a model). `5de9e3f4` has it too.
- **How it showed:** at 300 payments a second, one validator of six answered 600 to 750 ms late throughout. Payments made just as another paused took up to 1.33 s.
- **Likely cause,** read and not traced: the slow one is spared while the quorum can do without it, and is sent what it skipped only at its next answer or probe (`relay/src/fanout.rs`).
- **Not tried,** for lack of time: sparing nobody who answers while the load is light. A bundler's share of the peak nearly counts as light, so a validator that is short of cores would have to be told from one that is far away.
- **Why it stays spared,** by reading: probes leave 300 ms or more apart, so a longer link never empties, and its delay is never taken for its path (`relay/src/link.rs`).
- **Tried, and not kept:** taking the delay for the path when two bundles that left 300 ms apart took equally long. All 73 of the simulator's load tests passed, the pinned case among them.
  On real processes, 713 of 5,100 payments were late with it and 53 without. Each is one run on a shared machine, the first also had [another trial](R2-KT6-late-just-after-an-outage.md#a-lead-for-the-gateway), and the difference was not explained.

## The fix

A bundle of 16 payments or fewer now goes to every validator that answers, while that one owes for fewer than 768 payments. Sparing gains nothing at such a load, so it need not be told from one that is short of cores.
With larger bundles, a validator that has turned slow is still spared until its delay is taken for its path. Believing a longer path after 600 ms with few bundles ahead did not pass the test.

**On real processes it gained nothing.** Six validators took 300 payments a second for 11 s. The lab's `slow` fault added 700 ms to one, and two others paused in turn for 2 s.
25 of 3,300 payments took over a second, and the slowest 1,070 ms. `1365d217` had 28 and 16, and 1,124 and 1,064 ms. Sending the trickle through a whole second of silence, and not 300 ms, gave 24 and 22, and was not kept.
The cause was not traced, and no test shows it.
