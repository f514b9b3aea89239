# The checkpoint rides in the log

## The problem

A validator's ranges are the only state that safety needs, and they are a function of its log. At the peak the log
grows by 26 MB a second, so it has to be pruned, and a restart has to be quick: both need a checkpoint. The witness
needs it too, or a validator with an empty disk could not be restored once the log's start is gone. At 14 million
accounts a checkpoint is about 300 MB.

## Options

None of the first three was built; their figures are arithmetic.

| | Cost | What is wrong with it |
|---|---|---|
| Stop, and write the table to a file | a pause of a second or more | Every validator's pause is a hole in the quorum. |
| Copy on write, and send the file to the witness | up to twice the memory; 300 MB bursts on the witness's link | A second transfer protocol, with its own crash cases, and bursts that delay seals behind them. |
| The witness keeps a table of its own | 700 MB and about 1 µs a payment more | The witness must decode payments and know the stamping rule. It stops being too simple to be wrong. |
| **Shards of the table ride in the log, one after another** | a quarter more log | A restart replays a whole cycle. |

## Why the last

Points are only ever added to an account. So a slice taken at any moment, and any stamp applied twice or out of
order, leads to the same table, and the checkpoint need not be a consistent snapshot. Each entry says from where a
replay sees every shard. The witness, the refill of either copy, torn writes and pruning then need no code for
checkpoints at all. The table has 2,048 shards, so a slice is about 150 kB and no seal waits long for one.

The spacing is the trade-off. A slice is followed by four times its size in payments: 25% more bytes written,
for a replay of about 1.5 GB at 14 million accounts. Holes make that [up to 50%](restart-time.md). Small tables are spread over 256 MB of log instead.

## Details that mattered

- **One hole is the normal case.** After an outage nearly every account has one. A `Vec` for each would have taken
  the table past 1.5 GiB, so an entry held a solid prefix and one island inline, in 40 bytes. Several holes turned out
  to be normal too, and ranges are now [packed](holes.md).
- **Accounts are keyed by a salted hash.** Without the salt a bank could open accounts that all fall in one shard,
  until that shard's slice no longer fits in an entry.
- **Equal shards were a mistake.** They were meant to spread the cost of growing. But a good hash fills them all at the same
  pace, so all 2,048 doubled within the same few seconds, on all 150 validators at once. At 7.3 million accounts that was
  690 MB of fresh memory, on machines where touching a page cost 8 µs. It showed as spikes at seconds 8, 14, 34 and 92 of the
  reference run, each at twice as many accounts as the last, and p99 was 578 ms. Shares now slope from one to two, so some shard
  is always growing, and the same run gave 121 ms. (Two machines with bad links were also replaced between the runs.)
- **That change could have lost accounts.** It moved accounts between shards, and replay takes any account from any slice, so
  an older log still started. But half a cycle of old slices and half of new ones do not cover everyone, and the rest would
  have been pruned. A second reading found it; no test had changed the sharding. Now a slice with an account that is not of its
  shard holds pruning back for a whole new cycle.
- **Only a signed entry's checkpoint allows pruning.** An unsigned tail may still be dropped.

## Measured

With 14,039,808 accounts and an empty page cache, a validator voted 6.3 s after its process started. Each log held 1.4 to 1.5 GB
on disk with a retention of 10 s.

On a slower machine the same start took 10.7 s, over the 10 s allowed. The disk was the suspect, but reading the whole log cold took 2 s, and the process had used exactly one
core throughout. Decoding and hashing need no state, so four threads now do them ahead of the one that fills the tables: 13.5 → 8.7 s on that log, one run each, and 6.3–6.9 → 3.2–3.8 s in three runs each on an idle machine. What is left is
probably that one thread, and first touches of 1.1 GiB. [Shards are now loaded side by side](restart-time.md), in another form.
