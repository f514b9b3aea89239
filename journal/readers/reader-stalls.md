# Why readers stalled for single seconds

**Problem.** With 29 validators at 120,000 a second, payers' p99 was 120 ms, but payees' was 124 and 202 with no fault, and up to 688 with faults.
Readers fell up to 870 ms behind, worst as the nearest validators were killed.

**The wrong guess** was bodies: they come from the nearest validators, so when those die everything would wait on cold links.

## What the record says

Each reader's p99 in some seconds of two runs, in ms. In the second run the nearest five validators were dead from second 10 to 20.

| Second | 8 | **9** | 10 | 11 | 12 | 15 | 19 | 20 | **22** |
|---|---|---|---|---|---|---|---|---|---|
| No fault | 121, 123 | **232, 272** | 140, 143 | 121, 124 | 123, 123 | 121, 122 | 120, 122 | 120, 121 | **153, 268** |
| Killed | 121, 120 | **540, 856** | 294, 704 | 246, 245 | 197, 198 | 176, 174 | 202, 203 | 227, 219 | **266, 264** |
| Its payers | 118 | 121 | 227 | 244 | 193 | 171 | 200 | 217 | 116 |

While the validators were dead, payees kept pace with payers. The stalls came at 9.7 and 22.9 s, at both readers, with or without a fault. And at 9.7 s
each reader's memory leapt by 200 MB. Most faults begin at second 10, which is why they got the blame.

## The cause

The view kept its payments in one slab, with room reserved for 1.16 million, which is 9.7 s of the peak. With 150 validators the memory limit holds fewer than that, so
no benchmark showed it. With 29 it holds more, and the slab doubled: a copy of 200 MB into fresh pages, on the one thread that reports.

The later stalls fit the two hash tables. Removals leave dead slots, and when those use up a table's room it is rebuilt whole, however much was reserved. That is inferred from the
code, and was not timed apart.

## Options

- Reserve more. That moves the first stall, and leaves the rebuilds. Not built.
- **Never move anything large.** Slabs grow by pages of 1,024. Each table is 256 shards, of unequal sizes so that they do not fall due together. The ids of forgotten
  payments, whose number payers choose, are in trees. Nothing is reserved any more. Kept.
- Fetch bodies differently: spread over more links, or ask a second source sooner. Not built, since the record and the model below leave almost nothing to gain.

## Figures

All on a shared machine. "Before" is `4690bb8`.

`peak core 40 small` runs the decisions for 29 validators at the peak, in virtual time. The CPU time of its longest turn was 89, 101 and 90 ms before, always
at 9.7 s. It is now 11, 10 and 7 ms. CPU in all (0.36 to 0.42 of a core) and memory are the same.

That model now has TCP's slow start, and can freeze the nearest fifth of the validators. It loses no packets. Bodies are fetched as they were. Over 8 s from cold, in ms:

| Payee's p99 / slowest / lag's p99 | No fault | Nearest frozen | Links stall for 0.2 to 1.5 s |
|---|---|---|---|
| 150 validators | 89 / 92 / 66 | 91 / 136 / 90 | 89 / 92 / 67 |
| 29 validators | 94 / 127 / 84 | 100 / 130 / 94 | 98 / 127 / 90 |

`bench/far-reader.py --rate 60000 --seconds 22 faults` (last in commit `53a01c0`) uses real processes and real TCP. Six validators are 20, 40 and 80 ms from the reader, and the nearest are killed, frozen
and stalled in turn. The slab's limit comes in second 19, after the faults. The machine could not carry 120,000 a second, and its load average was 60 to 140, so **most of these
runs measure the machine**. Payers have no delay here, and their p99 shows how starved each run was. These are all six pairs, in ms, in the order run:

| | Payers' p99 | Payee's p99 | In second 19 | Lag's p99 |
|---|---|---|---|---|
| Before | 134, 11,600, 261, 684, 606, 815 | 565, 12,517, 415, 1,409, 1,138, 1,146 | 745, 12,582, 231, 389, 290, 651 | 565, 2,293, 327, 1,023, 1,023, 933 |
| After | 1,122, 467, **42**, 179, **61**, 350 | 1,622, 1,105, **153**, 356, **171**, 489 | 1,630, 372, **110**, 215, **120**, 477 | 1,105, 794, **142**, 327, **159**, 415 |

Only the two in bold had payers under 100 ms. The old reader's quietest runs were earlier, with one kind of fault each: with payers at 53 to 87 ms, payees had 250 to 266, and second 19 was 299 to 428.
The new tables then gave 182, 223 and, with payers at 187, 380. In two of those three pairs a kill fell in second 19 too, by the same bad luck.

To give each link the packets of the peak, 11 validators were also run at 24,000 a second with `--mtu 360`. Payees' p99 was 148 ms in one run, with payers at 51. In another, with payers at 140, it was
1,916, and a quarter of the bodies came twice. Starvation is the likely cause, but asking a second source while every link is too narrow would look the same, and was not ruled out.

## What is left

- Nothing was run again on separate machines.
- With real TCP, a load that starts at once on cold links has a first second of 180 to 215 ms at best. A stalled link among only two near ones costs about as much.
- With f validators frozen and clocks 2 s slow, the past-perfect lag is 2 s. That is the bound itself, which then rests on a slow clock, and no reader can better it.
- A run's first seconds on new virtual machines were slow too (352 and 403 ms). That run's record was not kept, and it is not explained.
