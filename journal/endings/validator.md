# What a validator keeps for noes and later rounds

A validator used to keep only a set of points for each account. It now has to say no, and to vote in later rounds, and neither may cost much or be a way to fill it.

## An account's marks

The floor, generation, `top`, run and fence sit in front of the packed ranges, in the same bucket, so a vote still takes one wait for memory. A lone payment leaves neither run nor fence,
since no other payment can be of its run. Giving `top` as a distance from the last range would save 3 bytes, and was not worth a codec of its own.
14 million accounts with floors take 557 MiB (42 bytes each, so 2 GiB for 50 million) and a checkpoint of 466 MB. An account whose last yes was in a run takes 20 bytes more.

The table used to be the same in whatever order claims were added. The fence depends on the order. The replay already kept each shard's order, so it needed no change.

## Later votes

They are in a B-tree for each shard, and ride in its slice of the checkpoint. A vector for each account would be smaller, but an insertion could move megabytes.

The model finds a rival by reading every yes above the payment's `known`. For a run of 4,096 that is 8 million steps on the sealing thread. A summary for each run (highest end, lowest `known`)
is quick but not exact, and a no that is not exact is unsafe. What is exact: of the other runs' yeses above `known`, only the one that knew least matters. One search serves all of a run's payments
with one `known`. A proposal that defeats this gets a million steps, and the rest of it is refused for now.

A vote is repeated when it is asked for again, where the model is silent, since an answer can be lost.

## Filling the log

"Only an archive gets noes logged" leaves a lying archive free to log dead payments without end, and a proposal for a no needs only unlogged noes as support.

| Option | Result |
|---|---|
| Log one stamp only once | Done: three honest archives cost as much as one. But another order of the same payments is another bundle. |
| A fixed rate | At the strangers' rate, a million expired payments take 20 minutes. |
| **A saved-up budget that grows with the yeses** | 384 MiB covers that outage at once. After it, a liar adds at most 512 KiB/s and as much as the honest traffic. |

Noes and proposals have separate budgets, since lying validators can make an honest archive send dead payments. The log keeps a proposal's body and the ballot. It does not keep the support:
no proof or kind of evidence reads it, and it could be padded to a megabyte.

## Measured

On a shared machine with a load of 35 to 55 on 32 cores, where wall times varied by half from run to run. So the old and the new rules were pinned to one core at the same time, and their threads' CPU compared,
for 200,000 new accounts in bundles of 500, with disks in memory and no links.

| Run | Format 1, µs a payment | Format 2 | |
|---|---|---|---|
| 1 | 11.7 | 12.6 | +7.3% |
| 2 | 10.9 | 11.9 | +8.6% |
| 3 | 16.2 | 17.9 | +10.6% |
| 4 | 12.6 | 13.4 | +6.7% |

A profile has no single cause. Looking at the line and deciding is 3% of all, and the format has two more hashes and longer payments.

One real validator (dev profile, one run) answered a million fresh payments in 4.3 s, a million expired ones from a gateway in 2.3 s, and from an archive, all logged, in 3.7 s.
The slowest new payment beside them took 127, 43 and 96 ms.

## Mistakes on the way

- An unlogged no has sequence 0 and is in no log. Shown in a greeting, it would have passed for a forgotten vote, and any stranger could have stopped a validator for good.
- Longer payments made a stranger wait 525 ms beside 255 flooding links, over a test's limit of 500. The queue broke ties by the link's number, so the newest link could wait two turns. Ties now go by arrival.
- 25 wrong rules were planted one at a time, and the unit tests caught each.

## What remains

Payers who split their own votes on purpose, and whose floors never rise, can use up their bank's quota at an honest archive. That takes some 16,000 accounts with 32 later votes each, for each archive.
That bank's splits then wait for an operator to raise `later_votes`. The log budgets start full after a restart.
