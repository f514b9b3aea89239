# A replaced key can learn how much of its line is spent

Status: open

- **Found by:** a reader of the journal (a model).
- **How it shows:** under its old allowance, a payment for spent money gets no vote, and one for unspent money gets a no. Halving finds the top of the line.
- **Cause:** a validator remembers ranges, and not which payment took them.
- **Considered, and why each fails:** a no for every old payment could kill one that was confirmed before the change. No vote for any would leave those that were on their way without an ending, against P9.
  Noes only for archives would not help, since the old key can have an archive end its payment, and read the ending.
- **What could work:** remembering, for each account, the top of the line when the generation rose. Above it an old payment never had a yes, so it can always get a no. That changes the checkpoint's format, and the floor would leak in the same way.
- **Test:** `a_replaced_key_cannot_tell_spent_money_from_unspent`, which is expected to fail.
- **Also weighed, on paper:** at a change of key, the bank could cancel all that the old allowance reaches, and raise the limit by as much. Every probe would then find its range taken, with no new format.
  But that cancel is a rival of each payment on its way, and the holder could spend nothing until it had been released.
- **Tried again on paper, for a way with no new format.** None holds.
  - A no for an old payment that is dated after the generation rose is safe, since it never had a yes. But the old key chooses its dates, and a payment past its deadline gets the same two answers.
  - No vote for an old payment once its deadline has passed would close the probe an hour after the change. But a payment that was on its way during an outage of that length would then never end.
  - The top of the line could be kept as a taken point above 2⁶³, in today's format. Revoking cancels draw their points there, and an older validator would take it for one of those.
  - So it takes a new field in the checkpoint, in the witness's copy and in a handover, and an answer below the floor. That is a change to the voting rule, which needs the simulator's full runs, and was not built.
