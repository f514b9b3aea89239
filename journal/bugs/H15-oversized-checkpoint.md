# H15. One bank halted a validator for good, with a checkpoint too large for its witness

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Seven accounts of one shard, each with all the holes that it may have, made a slice of 51 MB. The witness takes frames of 48 MiB, so the validator never signed again.

**Cause.** Holes were limited for each account, but a slice of the checkpoint is a whole shard.

**Fix.** Once a shard has about a million holes, its accounts are refused new holes beyond 1,024 each. Refusing is always safe, and a payer that fills its holes or raises its floor is still served.

Nothing limited how many accounts one bank opens either. Now an account's key in the table names its bank, and each bank may have 2²⁶ ranges (`ranges_a_bank`): one for each account, and one for each hole. A bank at its quota is refused only
payments that would add a range, with `over_quota`, and nothing is ever dropped. From half of the quota its accounts get 32 holes each, so that a few customers cannot use up the rest. The count is made again from the table at each start.

**Tests.** `a_bank_at_its_quota_adds_no_range_but_its_accounts_and_other_banks_go_on`, `a_customers_holes_leave_half_of_its_banks_quota_for_the_others` and `accounts_that_fill_one_shard_with_holes_leave_it_small_enough_for_the_witness`. The script `security/oversized-checkpoint` said `ok`, but on an overloaded machine it stopped sending after 1.2 of its 4.5 million payments, so that shows little.
The three tests fail without the quota, the rule for its second half and the limit in a crowded shard, in that order.

**Cost.** An honest payer with over 1,024 holes, in a shard that others have crowded, must fill holes at that validator before it makes more. The keys in the log have changed, and have 112 bits of hash
where they had 128. There is a new refusal on the wire. A start passes over the table once more, which was not measured.

**What remains.** The quota bounds each bank, and not their sum. By arithmetic, some 30 banks that all used theirs up would fill a shard's frame, and take 45 GB of each validator's memory. An alert comes long before.
A customer with 64 accounts can use half of the quota, after which the bank's other accounts get 32 holes each. Reaching all of it takes a million accounts. At all of it, an account whose earlier payment
more than 30 validators missed waits until its floor passes that payment, or the quota is raised.
