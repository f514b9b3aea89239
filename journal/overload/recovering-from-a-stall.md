# Recovering from a stall

Superseded by [One design for overload](overload.md), which has no separate rules for a stall.

## The problem

On 94 machines (150 validators at 20, 40 and 80 ms, 16 gateways, 120,000 a second) p50 was 102 ms and p99 about 120.
That network often stalls one link for 0.2 to 1.5 s. With 29 validators frozen, such a stall halts the quorum for about a
second. Validators had twice the capacity they needed, so it should have cost two seconds in all. It cost nine:

    p50 each second   995  934 1278  721  618  494  483  434  250
    p99 each second  4227 4293 2769 1737 1335  987 1139  918  432

The slowest payment took 6.7 s, and 6.6 million payments drew 1,012,445 `Busy`, 960,365 retries and 335,310 hedges. A
cold start from silence had a first-second p99 of 260 ms, and of about 950 ms with 6 validators all at 80 ms.

## Causes, and what was done

1. **The relay took a stall for an overload**, refused everything after half a second, and got it all back as retries.
   Now time in which nothing finishes is excused, up to 2 s, and the excuse wears off at a fifth of real time. Validators
   that are merely slow, or that say `Busy`, earn none, so overload is shed as before.
2. **Validators threw away the backlog that the quorum was waiting for.** A relay already stops feeding a validator that
   it can do without, so listed senders may now queue 327,680 payments for 2 s (it was 65,536 for 400 ms). Checking goes
   on through a witness's stall, up to 131,072 payments (16,384), and four seals may be in flight (two).
3. **Couriers hedged onto routes that only looked well because they were idle.** Now a route must have answered something
   sent since the trouble began. Only the first 30 ms of traffic, and then 40 scouts a second, go without that proof.
4. **Moved traffic was dealt out over all gateways.** A bundle's votes cost the same for one payment as for fifty, so a
   courier then checked up to 15 times as many, fell behind, took every gateway for slow, and stayed that way after the
   fault had gone. Nobody had suspected this one. Moved traffic now stays on one gateway until that is in trouble too.
5. **A relay sent a slow validator its whole queue again.** After a second's silence it re-sent the oldest bundle, took
   the answer to the original for an answer to the copy, and so took everything between for lost. It re-sends the newest.

Also, a payment is overdue at the mean latency plus a fifth, or plus four mean deviations if that is more, within 100 to
250 ms; the plan had been a fixed 250. And a retry window narrows on late receipts, not only on `Busy`.

## In virtual time

`crates/sim/tests/stalls` runs the real couriers, relays, intakes and stampers. Here: 16 gateways, 120,000 a second,
validators that check 240,000, and every live validator needed. It has 6 validators, and charges couriers as if for 150.
It does not model TCP or a gateway's cores. Steady p99 is 104 ms. Each cell is before → after.

| Fault | Slowest, ms | Worst second's p99 | `Busy` | Hedges |
|---|---|---|---|---|
| Validator, 1 s | 1,847 → 1,040 | 1,799 → 1,035 | 145,768 → 0 | 30,224 → 4,011 |
| Validator, 2 s | 6,316 → 2,040 | 4,535 → 2,035 | 619,813 → 0 | 289,677 → 3,890 |
| Witness, 1 s | 1,556 → 1,040 | 1,514 → 1,029 | 111,000 → 0 | 30,224 → 4,248 |
| One gateway's link, 1 s | 889, and not recovering → 293 | 882 → 216 | 0 | 1,907 → 1,627 |
| Gateway frozen, 2 s | 392 → 279 | 239 → 104 | 0 | 2,495 → 1,613 |

After the 2 s stall, latency is normal 2 s after its end; it took 4 s. After a 6 s outage, p99 of new payments is under
500 ms from the second second on; it stayed over 1 s for seven. Offered 360,000 a second, seconds 2 to 4 confirmed
232, 230 and 236 thousand; they had confirmed 103, 199 and 232.

## On real processes

One run each, on a shared machine with load averages of 50 to 130, which could not carry more than these rates.

| | Before | After |
|---|---|---|
| 6 validators, 15,000/s, one frozen and another paused 2 s | slowest 2,685 ms, 29,385 `Busy` | 2,150 ms, none |
| 6 at 80 ms, a gateway frozen 2 s | worst second's p99 561 ms | 329 ms |
| The same, two witnesses paused 1 s | slowest 1,162 ms, 7,330 `Busy` | 1,137 ms, none |
| 11 validators, 20,000/s, four paused 3 s: p99 in the seconds after | 1,019, 1,196, 864, 296 | 1,163, 147, 42, 47 |
| 6 validators, 12,000/s, two paused 8 s | not run | p99 479 ms in the first second after, 540 at worst |
| 6 at 80 ms, from silence to 30,000/s | starved of cores, so no figure | first second's p99 224 ms |

The first row's "after" is from before the hedge delay counted deviations.

## On 69 machines

With 29 of 150 frozen and a gateway killed, at 90,000 a second: p99 199 ms, slowest 446 ms, no `Busy`. At 120,000 the slowest
validators were truly overloaded, and p99 was 12 to 18 s; see [sparing slow validators](sparing-slow-validators.md).

## What lost

- **Hedging at a fixed multiple of the mean** was ideal in virtual time. On a jittery machine it sent 15,811 hedges where
  the old rule had sent 4,137. Counting deviations, and leaving a gateway that still answers until 250 ms, gave 3,043
  at a load average of 53, but 12,663 at 144 (and 391 ms for the frozen gateway). So how much that helped is not known, and a
  starved machine still hedges about 7% of its payments.
- **Scouts alone, with a margin of a third,** sent a tenth as many in a stall, but a frozen gateway's slowest took 329 ms, not 279.
- **A higher target delay** (not measured) would hold a real overload at that delay too.
- **A stream of probes on a spare gateway** (not measured) would have the proof ready, but costs a quorum of signatures
  for each probe, all day.

## What remains

With four gateways or fewer, the second in which one freezes can still have a p99 a little over 300 ms. The backlog of a
long outage waits for spare capacity, and it is the courier that holds it back: a gateway cannot tell
another client's retries from new payments. One gateway holds 131,072 payments in flight, so above some 40,000 a second
it sheds before 2 s are up.
