# Edges and bundlers

**Problem.** Every gateway sent every bundle to every validator. With 150 gateways sharing one budget of bundles, a payment waited up to 75 ms for its own, and p99 was 426 to 680 ms.
One thread also encrypted all of a gateway's bundles, which held it to 25,000 payments a second. [The architecture](../../docs/architecture.md#edges-and-bundlers) has the design.

## Options

| Question | Taken | Not taken |
|---|---|---|
| Who bundles? | The first 16 of the network file. It needs no message, and members can put their strongest first. | A hash of the keys, which could choose the weakest. An election. 24, which would wait half as long again for as few bundles. |
| How many bundles? | 1,000 a second in all, unless they are full. A bundler's payments wait up to 16 ms. | 2,000, with 8 ms. Edges alone then save waiting at the peak, but not one message. |
| Where does a payment wait in an overload? | At the bundler. An edge's clients are spread over 16 lanes there. | A window at the edge too: it would count parked payments as a rate. A lane for each client: a lying edge could claim thousands. |
| Does an edge check payments? | Yes, or a forger would get a whole lane blamed. | |
| Does it verify receipts? | One batch in eight, after passing it on. A liar is never used again. | All. Eight edges then verify each bundle's 120 votes. |
| What if all its bundlers lie? | It bundles for itself, and always does for a retry, since liars that serve some payments look well in the race. | |
| Has it links to the validators? | Always, with a keepalive every 2 s and nothing else. | Dialling them when needed takes three round trips out of the second, and changes what `/ready` and the alerts mean. |
| Does a bundler forward when it is slow? | No. Its couriers move, and lone wallets hedge. | The first attempt. A payment could then be at two ways at once, which every part had to allow for. |
| Which threads? | Links are read on the relay's thread, and written on others. That is a few wake-ups a bundle. | Whole links on four threads, with a wake-up for most answers: 25% more CPU for each payment. |

## The race

A timeout cannot tell a bad way from stalled validators, and then doubles the load. So single new payments try the other ways, and are no duplicates. The courier uses the same code.

The first attempt moved *all* traffic to a way that won. Among stuttering validators one lucky trial then put two gateways' traffic on one, which validators serve no faster for that: p99 was 868 ms against 300.
Now the loser gets a limit on its unproved payments, by Little's law, and only the excess moves. Each figure is one simulated seed.

| p99 in ms | Before | First attempt | Now | Limit |
|---|---|---|---|---|
| Stuttering validators | 229 | **868** | 258 | 300 |
| A gateway with a fifth more than its link carries | **186** | **185** | 150 | 160 |
| With four times as much | **276** | Passed | 113 | 200 |
| A gateway that is cut off from its quorum | **531** | Passed | 176 | 300 |

The first row's 258 includes the fewer bundles; it was 226 with 2,000 a second. An edge's slowest payment takes 206 ms when its bundler dies, 355 to 391 when that freezes, lies or is cut off, and 664 when all three lie.

**What went wrong on the way.**

- After an outage the first gateway to be back won, and every courier copied its payments there: 3,918 ms. A loser's delay now counts only from when the winner was last slow.
- A gateway that was proving only its backlog passed for stopped. Any proof now shows that it has not.
- In an overload a moved payment was served by its first bundler and refused by its second, and 613 receipts had to come from an archive. An edge now takes a proof from any way.

## Measured

Real gateways ran against 150 scripted validators, 20 to 80 ms away, on one quiet machine of 32 cores, with `bench/gateways.sh`. Each run took 6 s, and the two versions ran in turn.

| | Before parking and edges | After |
|---|---|---|
| One gateway, 50,000 a second on links: confirmed, of 300,000 | 103,201; 108,457; 102,393 | All, with p99 132, 126 and 141 ms |
| One gateway, 7,500 a second over HTTP: p99 in ms | 156, 133, 141 | 110, 110, 112 |
| The same: the gateway's µs a payment | 265, 255, 264 | **310, 296, 340** |
| 150 gateways, 6,000 a second over HTTP, for 5 s: p99 in ms | 4,588; 3,768; 4,325 | 180, 172, 177 |
| The same: copies; the gateways' µs a payment | About 32,000; 3,770 to 3,990 | None; 2,660 to 2,760 |
| 150 gateways, 20,000 a second over HTTP: confirmed, of 120,000 | 89,920; 99,069; 97,558 | **104,151; 109,081; 99,350** |

A lone gateway has no edges, so the first three rows are mostly the writers' threads. They still cost 17% more CPU. The 150 gateways' cost includes keeping 22,500 links, and was not profiled. The last row is beyond that machine for both, with medians over 3 s.

## The first attempt

It was built together with [parking](../overload/parking.md), and left out because it failed three load tests that the product passed. [edges-and-bundlers.patch](edges-and-bundlers.patch) has the parts that lost.
A draft whose edges verified every receipt confirmed 50,000 to 65,000 of 120,000 payments with 150 gateways on one machine, where `fb2e9d43` confirmed 82,000 to 91,000.

## Not done

An overload through edges outlasted its cause by over a second. [That has been mended](../overload/noisy-paths.md#an-overload-through-edges).

An edge does not look for the nearest bundler: it keeps its own until that is slower than it was. A busy one now [spreads its payments](legs.md#each-change).
[Signs of life](starved-gateways.md#signs-of-life) now keep new payments from a silent bundler.
