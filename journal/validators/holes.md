# Room for holes

Superseded in part by [One rule for re-sending](../readers/one-resend-rule.md), as to how readers and archives fill holes.

## The problem

A validator that misses payments, as a straggler or because gateways [spare it](../overload/sparing-slow-validators.md), has holes in their payers'
ranges until a floor closes them an hour later. An account could have 4,096. Two things had never been measured, and both were worse than guessed.
All figures here are one run each, on a heavily shared machine.

**The wait.** Six validators ran as real processes, and the product's wallet paid 4,000 a second through two gateways. One of those could not reach
the last validator, which so got 30 holes a second. Then that gateway and another validator were killed (`end_to_end/holes.rs`).
The guess was a few rounds of refilling. In fact **none of the next 20,000 payments was confirmed within 60 s**, after 150 s of holes or after 240.
A refusal named the lowest holes, and a purse has only its last 100,000 payments at hand. Nothing would have helped but the floor, or the dead validator.

**The memory.** At the peak each of 14 million accounts pays about 30 times an hour. A validator that misses a third of that has 97 million holes,
seven in every account, and each account with two or more cost a vector. The table alone went from 1,114 MiB to 2,564 in 25 minutes, and to 5.0 GiB in the hour.
Missing a tenth, it reached 2.7 GiB. (The hour's figures are a sixteenth of the network, multiplied.) No limit for each account could have stopped that.

## Options

| | What is wrong with it |
|---|---|
| The validator closes its oldest hole | Safe for P8, but a gateway that delivers every other payment could then strand the rest for good. |
| Refill ahead of need | The validator missed those payments because it was too slow. A wallet does not know what was missed either: a receipt shows only the first α. Not built. |
| A floor that passes confirmed payments after two minutes | It kept the old table at 1.05 GiB, with a third missed. Written, and dropped: see below. |
| The same, once an archive has confirmed them | Safe enough, but at the peak it is a query for nearly every payment. Not built. |
| One budget of holes, and none for each account | A few million payments would use it up for ever, and every honest payer whose payments arrive out of order would be refused. |
| **Make holes cheap, and allow many** | A checkpoint grows with them. |

**Why a floor waits an hour, even for a confirmed payment.** A receipt may hold votes that liars put in no log. A reader, and so the payee's bank, then
confirms it by sending it to the honest validators that missed it, and a floor makes those refuse for ever. Sparing makes that likelier, since
no more than a quorum is asked. Two minutes would not cover an archive's restart or its backlog. That would have traded a payer's time for a payee's
money, and the first design here did just that until it was pointed out. The floor is unchanged.

## What was built

- **Ranges are packed** as distances, about five bytes a hole. Accounts lie end to end in buckets of four to eight, so nothing is spent on empty slots.
  An account with over 32 ranges has pages of them, and a payment unpacks two or three. Old logs are still read.
- **Every account may have 524,288 holes.** That is an hour of 145 new holes a second, where 10 to 40 were seen. It is no higher because an account's
  ranges must fit in one entry of the log. At first all but 4,096 were borrowed from [a common stock](#the-stock-was-removed).
- **A refusal names the highest holes**, which the wallet still has. The lab's fleet and the simulator's wallet now refill by the same rule.

| | Before | After |
|---|---|---|
| The next 20,000 payments, after 240 s of holes | None in 60 s | All; no refusal; slowest 543 ms, at a load average of 130 |
| The same after 150 s, with a limit of 4,096 | None in 60 s | All; 38,144 refusals; slowest 101 ms |
| The table, 14 million accounts, no holes | 1,135 MiB | 397 MiB |
| The table, missing a third of the peak | 5.0 GiB after the hour | 970 MiB after the hour, 992 ten minutes later; none refused |

The table was measured alone (`ranges/footprint.rs`). The rest of a validator was some 330 MiB at most, so the whole should stay near 1.3 GiB. No process was run for that hour.

## Refilling

Refilling now matters only to an account that reaches its limit. To try it, the lab set `most_holes = 32` and kept pausing one of six validators under a payer of 2,400 a second, and then killed another.
It took three tries, since a validator at its limit takes only a payment that adjoins one it has.

| | 30 s after the load |
|---|---|
| Confirmed payments only, each with its own retries | 11,868 still waiting. Refused payments came back in any order and made the highest holes themselves, which nothing filled. |
| Those in flight too, in order and by one route | 7,957 still waiting, behind the old holes. |
| **The same, highest hole first** | All confirmed, the slowest in 3.2 s. |

With the usual limit that run's slowest payment took 172 ms.

**The simulator found a second victim.** One seed in 16 now has a payer who meets the limit. In seed 16207 a payment was confirmed on hidden votes, and the validator that readers needed refused it
for holes. Its payer had a receipt, and no reason to fill them. Readers now fill holes too, from the payments that they remember.
At first only the payments sent were rationed, but each can cost the decoding of a whole bundle, so now that is too. And a refill's answer is no longer awaited,
since liars could use those to push out the re-sends whose answers matter.

## Cost

The first version of the table took about 1.5 µs a payment, three times the old table's, waiting for one cache line after another. Touching a whole bundle's buckets before
claiming any brought that to 0.26 µs.

With 14 million accounts at the peak, a whole validator took 738 MiB against 1,480, in one run each. But a restart took longer, 9.7 s against 4.1, which was found only
afterwards and is [mended](restart-time.md).

## The stock was removed

Holes beyond 4,096 were lent from a stock of 4 million. Nine accounts that never raised a floor could empty it for good, and send every busy payer back to refilling.

| | What is wrong with it |
|---|---|
| Take holes back from an idle borrower | That closes holes, which can strand honest money. |
| An equal share for each borrower | Honest payers are too unequal: the busiest would be refused with nobody attacking. By arithmetic. |
| So many places at each size, halving as the size doubles | 1,024 accounts still empty it, with the same four million payments. Not built. |
| **No stock** | Fewer accounts are needed to fill memory. |

The stock never bounded memory: a hole costs one payment with it or without, and a new account takes ten times the memory for the same one payment. What it did was to make
a gigabyte of holes take some 90,000 accounts, where now it takes some 700. Either way that is about 370 million payments, or 50 minutes of the whole network's peak, all in the public
log and under allowances that a bank can stop raising. (These figures are arithmetic.) In exchange, whether a payer is refused depends on no other account. The stock is last in `58aa202`.

## Holes that are not there

A wallet joined the holes that it was told of, and sent 2,048 payments, highest hole first. So one liar who named a long hole above a real one, or around it, got the whole refill every time, and
the real one never closed. `wallet/tests/refill.rs` failed in both ways. Now each hole named also gets an equal share of another 2,048, counted from its own start.
Equal shares alone would have slowed the highest hole, which the third try above showed to matter.

## Refills starved the readers

Only one validator stamps a refill, and readers ration such bodies to 256 kB a second. In the run above two readers ended without some 13,500 payments each. The first guess was
that the lab had merely stopped waiting. But refills can outrun the ration for as long as the load lasts, every payee waits behind that one log, and after a minute a reader jumps over it and loses its votes.
[Logs that a quorum needs now share a reserve](../readers/reader-following.md).

The runs had six validators, `most_holes = 32`, and 4,000 payments a second, 60% from one payer. One validator was paused again and again, and another killed. How much is refilled varies greatly from run to run.

| | Refilled | Payer's p99 | Payee's p99 |
|---|---|---|---|
| Before, 34 s | 106,411 | 13.2 s | 25.2 s |
| Before, 34 s, longer pauses | 90,112 | 2.4 s | Each reader lacked 33,105 of 136,000 |
| Before, 180 s, longer pauses | 564,112 | 1.3 s | The reader lacked 442,710 of 720,000, and the archive more |
| After, as the first | 71,138 | 3.7 s | 3.7 s |
| After, as the second and third | 2,594 and 524 | 44 and 40 ms | 50 and 44 ms, but these refilled too little to show anything |

## Limits

- Memory is bounded for each account, not by a constant. Whoever has many accounts can fill each with holes, at a payment a hole.
- A shard's slice must fit in one 48 MiB frame to the witness, and nothing enforces that. By arithmetic it takes some 2,500 full accounts with enormous amounts, which is 18 GB of holes, so memory would end first.
- Refilling fails if the validator has been refusing for so long that even its highest holes are over 100,000 payments old. The wallet does not search its log for them.
- At its limit a payer can still miss P4, as above.
- Liars can still slow a refill. If 29 each name 16 holes, a real one is sure of only four payments every 250 ms.
- An archive fills holes by the same code and budgets as a reader, but from its whole history. The TypeScript wallet refills only confirmed payments.
- The fleet signs ahead and never raises a floor. That differs from a wallet only in runs of over an hour.
