# Sharing the one vote that a quorum can spare

Superseded by [One design for overload](overload.md). Slow validators still take turns, but [a forecast for each](stalls-and-slow-validators.md) now decides who is behind.

## The problem

With 29 of 150 frozen at 120,000 payments a second, p99 was 12 and 18 s. A bundle then needs 120 of the other 121, so the
network went at the pace of its second slowest validator, and three to six of them could stamp only 91 to 97% of the load. In good
times nobody waits for those, so nobody knows that they are too slow.

The obvious cure is more cores. But between them those validators were short by about a third of one validator, and there was a whole
validator to spare: the 121st. It was always spent on the same one, the slowest, and only once that was 400 ms behind the next.

## Options

In virtual time (`crates/sim/tests/stalls`): the real couriers, relays, intakes and stampers, 16 gateways, 120,000 a second for 8 s,
and eleven validators of which one is frozen, so nine of ten are needed. The columns give the slow ones' speeds as a share of the load.
Cells are the worst second's p99, and the payments told `Busy`.

| | 91, 91, 91, 97, 97, 97% | 75, 75, 75% | 40, 90, 95, 95% |
|---|---|---|---|
| Everything to everyone, as before | 2,602 ms; 177,029 | 6,656 ms; 570,322 | 2,687 ms; 211,938 |
| Leave out whoever is late and has most bytes unanswered (`68b6401`) | 154 ms; 0 | 239 ms; 0 | 6,166 ms; 487,344 |
| **Leave out whoever a new bundle would wait longest for** | 144 ms; 0 | 169 ms; 0 | 150 ms; 0 |

The first row looks just like the real runs, which is why the model was believed. If each bundle leaves out one of k slow validators, each does
(k − 1) / k of the work. Gateways do not agree on turns. Each sees the same queues, and that is enough.

Counting bytes was a wrong guess, and made the third case worse than doing nothing. Equal queues are unequal waits, so bundles that needed
the 40% validator took over twice as long as the rest. Couriers took that for a bad gateway and hedged a fifth of all payments, which used up
what had been gained. Lateness also shows late: by the time that validator's oldest bundle was 120 ms old, it had been given 300 ms of work.
So the wait is now predicted, by Little's law, for any validator that has been late in the last two seconds.

When sparing is not enough, it still adds capacity. Three validators at 55% confirmed about 93,000 a second, where the second slowest can do 66,000.
All ten at 70% confirmed about 88,000, where each can do 84,000.

## On real machines

It was not enough. Five runs gave a p99 of 651 ms, 7.9 s, 502 ms, 449 ms and 32 s, on hosts much shorter of CPU than those that had given 12 and 18 s, and mostly with more cores, so the
gain is not isolated. Nobody was left without a receipt. The guess that the model had it all was wrong in two ways. A starved machine slows its network too, and so the
validators whose witnesses it holds. And it stalls rather than slows, taking out two validators at once where one can be spared. [The runs](../measurements/separate-machines.md#faults-at-the-peak).

## What it costs

- A spared validator never stamps that bundle, so it has holes, as one that was down has. That was already so for stragglers.
- A bundle sent to exactly a quorum has no slack. It goes to the spared as soon as someone it counted on stops, is busy, refuses or is caught
  lying, or a bundle sent 200 ms later has finished. That costs those payments a second round trip.
- At first anyone who was late was spared, on the guess that in good times nobody is. On those hosts somebody always was: in the reference run, with no fault, 59 validators each
  missed over 1% of the payments, and the worst 23%. That bought nothing, and within the hour would have cost holes and memory. Now nobody is spared while 130 of 150 are prompt. With 29
  out the rule is the one that was measured. **With none out it has not been run at 150 validators on separate machines.**
- That was not enough. When over 20 were late at random, a bundle still passed over all that it could, and then needed every one of the rest. While 130 answer at all, a validator
  is now spared only if a bundle has waited 180 ms for it. See [many small gateways](../gateways/small-gateways.md#sparing-on-a-guess).
- A distant validator is judged against its own quickest answer.

No check is weakened: a receipt is still a quorum of validators who each checked every signature.

## What a second reading found

**Liars can choose to be counted on.** In the relay's own tests, nine honest validators of eleven came to answer in 200 ms, and two lied.
With no sparing the slowest payment takes 226 ms, whatever the two do.

| The two liars | Slowest payment | After the fix |
|---|---|---|
| Call every bundle malformed, at once | 2,786 ms, and 131 failed | 246 ms |
| Answer in 390 ms, and drop every other tenth of a second | 921 ms | 726 ms |
| Answer `Busy`, or refuse, after 390 ms | 621 ms | The same |

The first kind had nothing unanswered, so it seemed to keep up. It is now distrusted. For the second, a bundle now goes to the spared once it has
waited 200 ms longer than their queue, unless the relay is overloaded: without that exception, three validators at 55% confirmed 84,000 a second
and not 92,000. Sparing still lets liars add some 500 ms while honest validators are late. With those at 300 ms the slowest payment took about 950 ms.

**Turns make many holes.** In virtual time, a payer who is in every bundle of a gateway leaves a new hole in a slow validator 10 times a second
in the first case of the table of options, 25 times in the second, and up to 40 in the third. Floors lag by an hour, so after 100 to 400 s that validator
had the 4,096 that were allowed, and refused the payer. [It now has room for them](../validators/holes.md).

**The test's scale.** It first ran at 6,000 a second, and failed: p99 is 390 and 957 ms there, against a limit of 300. The cause is that a batch of 384
payments takes so small a validator 85 to 160 ms. With batches a twentieth of the size too, that run gives 189 and 202 ms. The test as it stands gives 166 and 154 ms,
no more if it lasts 6 s, and 816 and 541 ms with no sparing.

## Retries that starved

The same runs left 3,142 and 1,908 payments final, but with no receipt. The guess was that shed payments kept losing, and taking retries from both ends of the
queue did not help. The count gave it away: it is about what one gateway has in flight, and one had been killed. Its payments had been stamped, and then waited among
hundreds of thousands that had only been shed, until the validators had forgotten their votes.

So a courier now retries first whatever may have reached a validator. That alone still failed in the model, where votes are forgotten after 3 s, because
an overload narrows the retry window to 64. Those payments now have a window of at least 1,024, and all get their receipts.

## The backlog that a quorum inherits

Since nobody was spared in good times, a validator that could not keep up was fed until it was 400 ms behind. That harms nobody until 29 others fail. The quorum then needs it, backlog and all,
and the one spare vote drains that only slowly. It showed in [slow motion](../testing/slow-motion.md), where the median leapt to 480 ms in the second of the freeze.

Such a validator misses as many bundles with a short queue as with a long one. So one that takes twice as long as it may is now spared in good times too, for as long as it is now late and now in time.

In the relay's model four of 150 are slow, and 29 others freeze at one of six moments. Cells are the payments that took over 300 ms, of the 1,500 that followed.

| The four can do | 95% of the load | 91% | 83% | 77% |
|---|---|---|---|---|
| Nobody spared in good times | 488 to 1,161 | 0 to 1,509 | 470 to 1,525 | 1,141 to 1,525 |
| Spared once 400 ms late, until 2 s after their last late answer | 0 to 713 | 0 to 25 | 0 to 1,475 | 0 to 25 |
| **Once 240 ms late, until 10 s after** | 0 | 0 to 25 | 0 to 62 | 25 |

The middle row began too late for a small shortfall, and its own success ended it. It is the last row with other constants, and was not committed. In the last, the four stamped 94, 90, 83 and 75% of the load before the freeze, which is nearly all that they can.
Sparing whoever is 180 ms late was not built: a validator whose route has grown longer would be spared for ever.

With real processes in slow motion (`outpaced`, with `--seconds 5 --factor 44 --cores 3 --charge 0.33`), run alternately on a Zen 3:

| | p99, ms | Slowest, ms | Seconds of CPU that the host withheld |
|---|---|---|---|
| Before (`bfe4e1b`) | 987, 295, 1,237 | 1,491, 323, 1,978 | 66, 5, 1,827 |
| After (`f090261`) | 155, 165, **1,925** | 295, 285, **2,590** | 5, 648, 1,726 |

That supports the model and does not prove it. In the last pair a payment cost 45 µs and not 40, and the four seem to have been short by more than one spare vote covers. Nothing helps then, and the new rule did worse.
