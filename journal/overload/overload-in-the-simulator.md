# Overload in the simulator

**Problem.** A collapse with 150 validators costs a dozen core-hours a minute to watch, and does not repeat. So the one simulator was given finite processors,
links and stuttering machines, and the separate models of stalls, the relay and the courier were folded into it. [One design for overload](overload.md) has the
design. This entry has what the simulator showed of it, and what was changed as a result. All figures are simulated, from one seed, unless they say otherwise.

```
cargo run --profile sim -p tallyline-sim --example load -- outage-rebound     # 150 validators, 4 minutes
cargo test --profile sim -p tallyline-sim --test load --test relay            # add `-- --ignored` for the misses
```

## Where the work went in the old collapse

The code before `b521280`, 30 validators, half of them down from second 2 to 12, then a rebound and dead gateways. Each row is one second, long after the trouble.

| Second | Due | Confirmed | A validator's useful checks | Duplicates | For no quorum | Shed by validators | Refused by gateways |
|---|---|---|---|---|---|---|---|
| 24 | 120,016 | 20,288 | 62,109 | 57,557 | 0 | 0 | 573,520 |
| 27 | 119,904 | 2,240 | 17,279 | 19,299 | 0 | 0 | 546,720 |
| 29 | 120,224 | 26,928 | 28,332 | 17,308 | 0 | 0 | 849,936 |

We had expected validators that shed different bundles. They shed none, were 3 to 40% busy, and spent about half of that on duplicates. 2.1 of 3.8 million
payments were never confirmed. The present code confirms them all.

| Offered a second | 85,000 | 127,500 | 170,000 | 212,500 | 255,000 | 340,000 | 510,000 |
|---|---|---|---|---|---|---|---|
| Confirmed, old | 85,616 | 128,182 | 169,404 | 187,030 | 192,179 | 187,084 | 143,388 |
| Confirmed, new | 85,379 | 127,804 | 170,502 | 212,115 | 231,984 | 232,265 | 232,220 |

That is seconds 5 to 10, with 30 validators. The new row also has the slim witness, which frees validators' links, so compare the shapes and not the heights.

## At full size

150 validators and 16 gateways, with the code of `b7a5afc`. Capacity is about 210,000 a second. No payment was left unconfirmed by a run that had time to drain.

| Case | Result |
|---|---|
| No fault | p99 159 ms |
| Outage, rebound, dead gateways | New payments take at most 536 ms from a second after the rebound. It confirms 232,000 a second until the backlog is gone. |
| The same with stand-alone wallets | Under 1 s from 4 s after the rebound. 144 receipts came from an archive. |
| 340,000 a second for 20 s | 223,000 to 244,000 in every second but the first, with hardly a duplicate |
| 29 frozen, killed or cut off at a leap | Slowest 648, 584 and 559 ms |
| 150 uneven gateways | p99 223 ms |
| Stand-alone wallets | p99 159 ms |
| One machine, 11 validators, at 1:4 | Slowest 794 ms from second 13 on |

## What was changed

**The backlog held up new payments.** It filled the window, so every hiccup shed new payments, and 1% of them took 1 to 8 s.

| The backlog may use | Slowest new payment in the drain | |
|---|---|---|
| The whole window | 1.0 to 2.0 s | |
| Three quarters | 1.2 s | At first the waiting backlog still made a bundle due. The bundles were tiny, and votes took 90% of the gateways' cores. |
| 60% | 0.57 s | It never drained where new payments alone needed that much: 38 s for a few, under a quota. |
| 60%, and an eighth on top of any bundle | 0.67 s | A restarted gateway, whose window is wide open, let in a flood of it. |
| **Half of what the path has shown, and the eighth** | 0.51 s | From another run, the rebound. |

**Copies scattered.** On real machines the backlog drained at half the spare capacity, with the gateways' machines 90% busy. Every bundle held payments of every
courier, so each courier verified nearly all the votes there were. Retries now take the gateways in order, and a courier's backlog goes by one gateway at a time.
Simulated payers' cores went from 40% busy to 11%. The simulator had shown that cost all along, but its payers had cores to spare.

**A dead gateway's payments were forgotten.** They sank into the backlog, and validators had dropped their votes by the time they were served. A payment whose
copy was lost now stays a retry, which took the receipts that had to come from an archive from 1,464 to none. That does not help while new payments alone fill the
network. Marking such copies as first attempts would, but a wallet on HTTP cannot always tell a lost copy from a refused connection, so it was not built. The archive
has the receipt either way, since the retry collects the missing votes, and an end-to-end test shows it.

**Appointments were too late after a stall.** They were reckoned at the rate of a closed window. A pause of 1 s cost 2.3 s. Asking for a half, a quarter or a
sixteenth of the stall so far gave 1.73, 1.78 and 1.87 s. A half is used. It used to cost 1.06 s, when everything was sent into the stall and served in order.

**A cut window did not grow back.** This was a new collapse. A prompt bundle raised the window only to what the path delivers in 280 ms, so where the quorum needs
nearly that long anyway, as it does with 29 frozen, the window could only shrink. With 150 ms added to every answer, one stall left 70,000 of 120,000 a second for good.

These are from 11 to 20 validators. The two delays of 436 ms and 2.9 s are from a model of the window and one bottleneck.

| Tried | With 150 ms added | With 200 ms | In a plain overload |
|---|---|---|---|
| Add an eighth in each round trip | About 100,000 | 25,000 | |
| Add a quarter | Recovers slowly | 45,000 | The delay overshoots to 436 ms |
| Call 400 ms late | Recovers | Recovers slowly | 2 to 11% less, and duplicates |
| Cut gently, or only after a whole late round trip | Recovers slowly | 40,000 to 110,000 | 3 to 12% less |
| Grow to what is delivered in 350 ms | Recovers | 25,000 | |
| **That, and call the path slow unless a bundle takes under 300 ms** | Recovers | Recovers | See below |

Calling it slow from 280 ms took a real queue for a slow path, and the delay rose to 2.9 s. From 300 ms it still did so at full size, 16 s into an overload of
420,000 a second, and new payments then took up to 939 ms while the backlog drained. A real queue holds the load steady, so the load must also have halved. With that they
take 455 ms, and 222,000 a second or more are confirmed in every second but the first. Validators' own windows must not probe like this: slow validators
then stop taking turns.

**The target ratcheted.** On concluding that a path was slow, the window opened wide. That made a queue, which passed for a still slower path. Sixteen gateways
under a small quota left 4,366 of 32,000 payments unconfirmed. It now opens fourfold.

**Bundles that too many validators called bad held their room for ever,** and so closed the gateway for good. A rejection now counts as an answer.

**Smaller things.** A courier that is short of CPU no longer verifies receipts that it does not await. A bundle that filled quickly costs the budget only the time
that it took, so the end of a stream waits 9 ms and not 24. A validator's first answer may take 350 ms, so a distant one is not skipped.

**No gain:** a validator counted as behind at 120 or 150 ms, and sending each bundle to more than a quorum of the slow. Both made forty slow validators worse.

## Limits that the old design met and this one misses

Sixteen were missed at first. [Later work](stalls-and-slow-validators.md) met seven, and found one test wrong. Each of these eight is still an ignored test with its limit unchanged, and its
scenario runs in another test against what holds. The cut and crowded gateways keep the promised second. The rest need more than f faults, or more load than the network can carry.

| Scenario | Limit | Now |
|---|---|---|
| A needed validator pauses for 1 or 2 s | 1.3 and 2.3 s, nothing shed, hardly a copy | 1.5 and 3.7 s |
| Its witness does | The same | 1.5 and 3.4 s |
| The first 400 ms of a stall | Nothing shed | 63 of 400 |
| A gateway is cut off from its quorum | Slowest 400 ms | 719 ms |
| A crowded gateway, two tests. [A rule that meets them](crowded-gateway.md#a-window-for-each-route) was taken out again. | p99 160 to 220 ms | 251 and 703 ms |
| A gateway dies in a lasting overload | No receipt from an archive | 0.3% |
| Too many call every bundle bad | 1,700 payments sent | 8,853 |

A network that is 300 ms further away also takes seconds to learn it, and its slowest payment takes 8.5 s.

## What the simulator hides

One simulated payment stands for several, but bundle sizes and the widest window are not scaled. They are right when the scale times the gateways is 16. At 1:16 with
16 gateways the smallest bundle holds 256 real payments, and the one-machine case then fails, because the backlog fills those bundles. With few validators and many
gateways, each validator serves too many bodies. Packets cost nothing, and neither readers, archives nor the alarm against floods take part. Real machines gave p99 of 4.8
and 7.4 s for 150 gateways and for stand-alone wallets, with a slightly older build, where the simulator has about 0.2 s. It finds faults in rules, and proves no speed.
