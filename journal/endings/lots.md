# Ending a backlog by the bundle

`tallyline-lab overdue` lets a few validators stamp a million payments during an outage, and nobody sends them again. Archives ended about 4,000 a second.
Each payment was reviewed three or four times, and each review spent 40 µs of the one writer thread on looking up its copies and rivals.

## The change

A *lot* is the payments of one bundle that have the same votes in it. It is driven to its end from that tally alone, with one message for each step.
That is safe whatever its payments' copies and rivals are, since validators check a proposal's support. Only at the end is each payment looked up, on all cores, and one journal entry reports them.
A payment with another copy or a rival, and a lot that gets no further in 4 s, go to the ordinary review. So lots add a shortcut, and no rule.

All three archives used to send everything. Each lot now belongs to one, and the others take it up once they have none of their own.

## Rejected

Validators could skip the payers' signatures in a proposal, since its support shows that an honest validator has checked them. That would save about a third of their work here. But it is a second way for a payment to become valid, in the code where a mistake costs most.

## On quiet cores

With all 32 cores, a million that die ended at 31,000 a second, where 16 busy ones had given 24,000. That machine confirms at least 120,000, so the aim of half was missed.

Splits at 150 validators ended within 822, 467 and 451 ms there. On starved cores, six of nine runs had taken 2,021 to 2,216 ms, with an honest payment's p99 over a second.

## The writer was the bottleneck

A death in round 1 takes two votes from each validator, so its roofline is half of the capacity if signatures are checked both times. A profile on 16 cores showed four of them idle.
Each archive's one writer spent 14 µs on a death, half of that on ordered inserts and on hiding references. It then waited for three lookups, which took 48 µs of CPU but only eight threads.

| Change | What the profile showed, for each death |
|---|---|
| The index's threads make and hide a death's rows. A lot that covers its bundle gets no ordinary review. | The writer went from 14 µs to 4.6. |
| Twelve lots are looked up at once. | The 16 cores went from 12 busy to 15. |
| A tally says whether any of its payments was ever reported, which spares one lookup. | Lookups went from 48 µs to 30. |
| A lot that has waited for its turn goes before the rest of the backlog, and validators remember archives' payments for longer. Every proposal used to wait for all of round 0. | Signature arithmetic fell by a quarter, but part of that is the shorter run's fewer new payments. |

They were timed only together. On 16 shared cores, 22,000 and 24,000 a second became 40,000. In turn on 32 quiet cores with no IFMA, 23,200, 23,500 and 24,900 became 45,300, 45,300 and 47,000,
so 60,000 is still missed. The slowest new payment rose from 195 ms to 403. The newer build had other changes too, to validators among others.
One earlier run, with all but the last change, got only about four cores and had not finished when the lab gave up.

What is left is mostly the two lookups and the validators' signatures. Sorting the lookups would share blocks of a million-row index, but not of a real one, so that was not built.

## The machine's own capacity

The 120,000 above was not measured beside the backlog. `037f3474` ran `tallyline-lab run --validators 6 --archives 3 --readers 0 --standalone-percent 0 --seconds 6 --no-check` on 32 quiet cores of the same kind, on another occasion.

| `--rate` | Confirmed a second, from the second to the sixth second | A validator's µs a payment |
|---|---|---|
| 120,000 | 84,500, 88,500, 83,700 | 39.6, 37.9, 39.7 |
| 160,000 | 85,600, 88,100, 84,000 | 39.9, 38.6, 38.4 |

Half of that is 41,900 to 44,200. Two stampers' 45,300 to 47,000 are just over it, and one stamper's 44,000 is within that range. Those were ended beside 10,000 new payments a second.
This capacity was taken under overload, with the load generator on the same cores, so it may be low.
The aim for `deadline-outage` had been 35,000, half of [an older capacity](../measurements/one-machine.md). By this one, its run of 36,000 is a miss.

## One stamper, and uneven liars

What at most β logs hold is read at [256 KiB a second for each](../readers/paces-and-budgets.md), so `--stampers 1` would have taken over 20 minutes. That budget is what keeps liars from filling an archive, and a larger one would be each liar's.
Liars cannot cause an outage, though. So an archive that has heard no quorum for 3 s lets all logs share 384 MiB more, refilled at one log's rate. `--stampers 1` then ended at 36,000 a second on 16 shared cores, in one run.

A liar that voted differently on each payment used to break up its lot. A lot now ignores up to β such validators, as long as the others that are up make a quorum. Ignoring votes is always safe.
`liars_who_vote_unevenly_break_up_no_lot` counts the messages and deaths, and fails if nobody is ignored. It was not timed.

## Beside the capacity

`1c9bc70a` ran `splits`, `deadline-outage` and honest payments on one machine, and `65fea1df` ran `overdue` and `splits-liars` on another. Each had 32 quiet cores and no IFMA.
[The results](../../docs/performance.md#ending-payments) replaced these, which came from earlier builds on several machines.

| | Earlier runs |
|---|---|
| `splits`; `splits-liars`, ms | 822, 467, 451; 1,443 |
| `overdue --stampers 4`: ended a second; the slowest new payment, ms | 54,000; 242 |
| `--stampers 2` | 45,000, 45,000, 47,000; 359, 403, 332 |
| `--stampers 1` | 44,000; 282 |
| `deadline-outage`: deaths a second; the slowest new payment, ms | **36,000**, 48,000, 50,000; 652, 553, 498 |
| 150 validators, format 1: p99; a validator's µs | 103, 94, 86; 104, 101, 95 |
| The same in format 2 | 94, 84, 82; 102, 102, 96 |
| Six validators, format 1 | 70, 69, 70; 45.1, 46.5, 45.6 |
| The same in format 2 | 71, 72, 71; 48.1, 50.0, 47.1 |

With [the command above](#the-machines-own-capacity), the first machine confirmed 89,800, 92,200 and 82,300 a second when offered 120,000, and 86,200, 94,300 and 81,000 when offered 160,000.
The second confirmed 89,400, 87,500 and 90,700 when offered 120,000.

- `overdue` was slower than before in every run: by the medians, 11% with four stampers, 3% with two and 17% with one. The builds did not run in turn, so the cause may be the code or the machine.
- In `deadline-outage`, about 1,058,600 died of the 1,060,000 that fell due in the outage. So about 40,000 died whose deadlines came up to 4 s after the quorum's return. In one run, so did at least one that was due in the second of the restart.

## Limits

- Payments end one by one, at about 4,000 a second, if a quorum needs the uneven liar. Forks and contradictions [no longer have that effect](../bugs/R2-KT18-liars-break-up-lots.md).
- What an archive has not read of a lone log when the quorum returns is read at 256 KiB a second again.
