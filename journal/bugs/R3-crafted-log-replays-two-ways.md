# A crafted log could make a newcomer follow its own no with a yes

**Found by** the author of the handover (a model), as a doubt. It turned out to be possible, and was shown in a test of the rules and not on real processes.

**Why it matters.** A no of round 0 is not remembered, since the table only grows. So every replay of a log must give the table that the validator last had, even if an earlier holder wrote that log to deceive.

**Cause.** A replay begins at the earlier of `start`, where the checkpoint begins, and the oldest entry that still counts as recent. It gave the votes of all those entries to the table.
In an honest log that is harmless: a slice replaces them, or there are none. But an old holder can write a yes, and after it an entry with no format tag, which says that the table is empty there.
The newcomer's first start looks back far enough to take the yes, and says no to a payment that overlaps it in part. A later start looks less far back, finds the range free, and says yes. Both signatures are the newcomer's.

**Fix.** The table takes nothing from before `start` (`Memory::replay`).

**Why that is enough.** The seals and the payloads need not be honest for any of this.

1. After a replay, a shard is its last slice from `start` on, with the votes after that. If it has no such slice, it is all its votes from `start` on, and that is allowed only where `start` claims an empty table. Any other log is refused.
2. A running validator changes a shard by the same function as a replay does, and a slice is checked as it is loaded. So its own slices are that same value.
3. The next `start` that it writes is the old one, or an entry with a slice. From the old one, a replay reads the same entries and then the newcomer's own.
4. An entry with a slice has a format tag, so a replay from there needs a slice of every shard. Each shard's last slice is the same from wherever one begins, so the replay gives the same table or refuses the log.
5. The other grounds for a no are the seals' times, which rise from the inherited tip, and the salt, which is in the newcomer's key file.

So a crafted log can give the newcomer a false table, or stop it at a later start by slices that are out of order. A lying holder could already lose its seat in both ways. It cannot make the newcomer's own votes disagree. This is an argument, and no model has checked it.

**Cost.** None. An honest log gives the same table as before.

**Test.** `a_crafted_log_gives_one_table_however_far_back_a_start_looks`.
