# The simulator's judge took any start for the gap after a clock's jump

- **Found by:** a reviewer of the fixes (a model).
- **How it showed:** by reading. Once a witness's clock had jumped, the next gap could begin anywhere after the last stamp, however much later that gap came.
- **Cause:** the validator began that gap at its own estimate of the time, which no judge can work out. The rule of `5de9e3f4`, that a gap begins at the last seal, cannot come back: it is [the fault](R2-A3-undeclared-silences.md) that hid a paused machine.
- **Fix:** the gap begins at the entry that was newest when the witness's clock was last read. The judge works that time out for itself, and takes only it or the last seal's, and only in the next entry that moves time on.
- **Tests:** the simulator's seeds, and `the_time_for_which_a_whole_machine_was_paused_is_declared`.
- **Cost:** such a gap begins up to one heartbeat earlier.
