# An ordinary withdrawal freed what was overdrawn

**Found by** a tester of the upgrade's fixes (a model).

**How it showed.** An account had spent 400 of a deposit of 1,000 that the backup lacked. Once that was repeated, the holder took 400 in cash and paid 600 more.

**Cause.** The bank took the sum of all withdrawals for the operator's correction. A withdrawal could also take the overdrawn amount itself.

**Fix.** Only a withdrawal whose name begins with that in `bank.undecided.jsonl` counts, and no other can reach that money.

**Test.** `test_only_its_own_withdrawal_takes_or_frees_what_was_overdrawn` in `upgrade/test_short_records.py`.

**Cost.** One more byte in each account's row. Older rows are read as they are. The account's `balance` includes the amount until it is withdrawn.
