# H15. One bank halted a validator for good, with a checkpoint too large for its witness

Status: partly fixed

**How it showed.** Seven accounts of one shard, each with all the holes that it may have, made a slice of 51 MB. The witness takes frames of 48 MiB, so the validator never signed again.

**Cause.** Holes were limited for each account, but a slice of the checkpoint is a whole shard.

**Fix.** Once a shard has about a million holes, its accounts are refused new holes beyond 1,024 each. Refusing is always safe, and a payer that fills its holes or raises its floor is still served.

**Tests.** `accounts_that_fill_one_shard_with_holes_leave_it_small_enough_for_the_witness`. The script `security/oversized-checkpoint` said `ok`, but on an overloaded machine it stopped sending after 1.2 of its 4.5 million payments, so that shows little.

**Cost.** An honest payer with over 1,024 holes, in a shard that others have crowded, must fill holes at that validator before it makes more.

**What remains.** Nothing limits how many accounts one bank opens. By arithmetic, some four billion valid payments over new accounts would still fill a shard's frame, and would take about 60 GB of each validator's memory first.
That needs a quota for each bank, which the table cannot count yet, since it keeps only a hash of each account. No script shows it, for its size.
