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
