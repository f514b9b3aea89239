# Batches that clock themselves

The aims were half the first version's p99, one and a half times its highest rate, and two thirds of the CPU for a validator and its witness. **All three are still missed.**
This entry has one change of rule, three small ones, and what each miss would take.

## The problem

With 29 validators paused, the second slowest of the rest sets the pace. With IFMA, a batch of 2,000 costs a fifth less for each payment than one of 600, and its seal shares one pair of syncs among
three times as many. But a batch grew beyond 600 only as an eighth of what waited. So a slow validator reached its cheapest batches behind a standing queue of 16,000 payments, or 133 ms at the peak.
And four threads took any batch that was due, so a crowded validator ran more small batches side by side, which made each of them slower.

## The rule

A batch gathers once for each batch that is being checked: with two under way it is due at 1,200 payments or after 10 ms. It then takes all that waits, up to 2,000.
A queue is shared among several free threads only if what is left is due for the next. A validator that checks 600 payments in under 10 ms works as before.
Without IFMA the step is 150 payments and not 600, as it was. This replaced three constants, and the test of whether a thread was worth starting.

The simulator gives a validator one thread, so it does not exercise the rule. A test of the intake alone does. **It has not been timed on many machines.**

## What each change gains

`tallyline-lab press` had new payers who pay as real wallets do, in bundles of 120, on four cores of an EPYC that other work overloaded. Cells are the validator's and the witness's µs a payment, in two turns.
The last two rows were drafts that also had the shorter intervals described below.

| | With IFMA, 100,000 a second | With AVX-512 hidden, 50,000 a second |
|---|---|---|
| `82b76446` | 17.9 + 2.7, 18.3 + 3.0 | 42.6 + 3.3, 43.1 + 3.4 |
| With the rule | 16.5 + 2.5, 17.0 + 2.5 | 43.2 + 3.2, 42.6 + 3.5 |
| And hashing sixteen at once | 17.2 + 2.8, 16.5 + 2.5 | 41.6 + 3.1, 42.8 + 3.5 |

Three more turns with IFMA compared `82b76446` with `7547b2d8`, which has all four changes: 18.0 + 2.8, 17.9 + 2.7 and 17.0 + 2.6, against 16.4 + 2.2, 17.0 + 2.5 and 17.3 + 2.6.
The cores were quietest in the last, which shows no gain. The p99 to a vote was 157, 143 and 30 ms against 328, 40 and 45, which says more of the other work than of either build.

- **The rule** saves up to 8% with IFMA on crowded cores, and nothing that shows without it, where a batch's size matters less.
- **Hashing sixteen at once** is within the noise of those runs. By profile, SHA-256 fell from 6.7% of the validator to 4.0%, and from 17% of the witness to 9%. It needs AVX-512. Gateways, archives and readers hash bundles with the same code.
- **Readers are written to every 30 ms with 150 validators,** where it was 10. On many machines an archive's line was 80% full of packets at only 8,000 payments a second. By arithmetic it now gets 5,000 writes a second, and not 15,000. Seals reach readers 10 ms later on average. Networks of up to 50 validators are unchanged.
- **The scrubber follows the log.** It read 256 entries a second whatever their size, so larger entries would have doubled what a slow validator reads. It now stops at the payments of 128 usual entries, unless it is falling behind.

## Against the first version

A draft with the rule and the new hashing ran in turn with `53a01c02`, on 32 cores of an EPYC without IFMA, for 6 or 8 s. Cells are p50 and p99 in ms. The host withheld up to a tenth of the time in the first of each pair.

| Validators, and payments a second | `53a01c02` | The draft |
|---|---|---|
| 6, 60,000 | 62, 178; 51, 82 | 158, 309; 46, 71 |
| 11, 30,000, two paused | 43, 78; 38, 59 | 40, 75; 37, 70 |
| 150, 1,000 | 65, 86 | 57, 86 |
| 6, 130,000 | 860, 5,734 | 975, 6,980 |
| 6, 170,000 | 1,860, 7,307 | 1,704, 8,913 |
| 150, 4,000 | 1,155, 2,310 | 1,044, 4,522 |

`7547b2d8` then ran three times in turn with it, on a host that withheld up to 17% of the time. The p99 of each run is beside the share withheld.

| | `53a01c02` | `7547b2d8` |
|---|---|---|
| 6, 60,000 | 249 (12%), 177 (11%), 113 (6%) | 823 (8%), 184 (5%), 74 (0%) |
| 11, 30,000, two paused | 129 (17%), 78 (10%), 67 (7%) | 132 (5%), 170 (10%), 57 (0%) |
| 150, 1,000 | 256 (15%) | 326 (13%) |
| 6, 90,000 | 4,456 (5%) | 6,783 (4%) |
| 150, 2,300 | 401 (5%) | 553 (0%) |

**When the host withheld time, the present code was worse in every pair but one.** It needs more CPU than the first version, which may be all of the cause. But the rule may share the blame:
without IFMA a larger batch saves little, and in the run of 823 a check took 71 ms on average and 412 at p99. `82b76446` was not run beside them, so that is open. The first thing to try is to keep batches at 600 without IFMA.

## Why each aim is missed

| Share of a validator's CPU, by profile | With IFMA, of 18.5 µs | Without, of 42 |
|---|---|---|
| The signature library, with its copying | 55% | 76% |
| The kernel: two syncs a seal, sockets, new pages | 9% | 7% |
| Tables of accounts, allowances and recent payments, nearly all cache misses | 7% | 3% |
| SHA-256 | 7%, now 4% | 2% |
| Copying, allocating, serde and the shorthand | 13% | 7% |
| All else | 9% | 5% |

**CPU.** Two thirds of a validator and its witness is about 14 µs with IFMA and 29 without. Without IFMA the library alone takes 32 on these shared cores. With IFMA it takes 10, which would leave 4 for what now takes 9, and no function of our own takes over half a microsecond.
dalek's code is at its own limit: a multiplication in four lanes has 109 vector multiplies, and a squaring has 15 scalar ones. Building it in one unit, for x86-64-v3, or for Zen 3 with link-time optimisation gave 27 to 28 µs against 29, within the noise.
Square roots are half of its time, and it takes them one at a time. Only a library with those in AVX2 lanes would change that.

**Half the wait.** Without IFMA, six validators at 60,000 a second keep 32 cores 79% busy. Of the median's 46 ms, 22 are two checks in series: 6 at the gateway and 16 at the validator. The waits for the cut and for the batch are 7.5 together, and the witness and disk 4.
So with no waits at all the median would be 35, where half of the first version's is 26. Halving the checks' time takes batches of half the size, which cost a seventh more, and the machine has no such room. [The earlier budget](../measurements/a-payments-budget.md) found the same.

**The highest rate.** At 130,000 a second both versions fill that machine. A validator then takes 34 to 36 µs, against the first version's 37, and that is nearly all signatures.
With 21 validators on four cores, sealing every 37 ms, the library is a third of a validator's time. The rest is spread over wake-ups, syncs, new pages and rereading the log, and no system call takes over a twentieth.

## Tried and left

| | Result |
|---|---|
| In a network of under 15 or 30 validators, check and seal after 2 or 1 ms whenever nothing else is under way. [The patch](batches-that-clock-themselves.patch) has it. | With six validators at 60,000 a second, p99 was 71 without it, and 79 and 76 with it. With 11 at 30,000 and two paused it was 70, 60 and 77. Those are single runs without IFMA, where a validator is never idle. It should help a lightly loaded network, but there it adds syncs to save a wait that nobody notices. That was not timed. |
| Check 48 to 320 signatures in pieces of 16 to 64, so that the library's tables stay in the cache | Pieces of 64 were from 14% better to 26% worse, and smaller ones did no better, with warm caches and cold. |

## Wrong guesses

- That a shorter wait for batches and seals would show at the rates that the aims name. A busy validator never takes it.
- That a queue could be shared out by the present batch's size. The first thread then left 600 payments that were not due for the second, and the new test found it.

## On a quiet host, at last

`53a01c02` and `11c3da70` ran in turn, three times each, on 32 cores of an EPYC with no IFMA whose host withheld under 0.3%. [The manual](../../docs/performance.md#against-the-first-version) has the p99s: level in three cases, and worse at 90,000 a second in two pairs of three.
The earlier figures, which were up to three times the first version's, were mostly their hosts'.

| At 60,000 a second, µs a payment | Validator | Witness | Gateway | Reader | Archive | The payer's p50, ms |
|---|---|---|---|---|---|---|
| `53a01c02` | 40.6 to 41.5 | 1.0 | 15.0 to 15.4 | 7.0 to 7.3 | 5.8 to 6.0 | 50.9 to 51.5 |
| `11c3da70` | 44.8 to 45.6 | 3.1 to 3.2 | 15.4 to 15.8 | 8.0 to 8.5 | 7.4 to 8.0 | 45.8 to 53.5 |

So a validator still takes a tenth more than the first did, and its witness three times as much, as at the start of this work. The validators are most of the machine here, so it fills at a lower rate.
