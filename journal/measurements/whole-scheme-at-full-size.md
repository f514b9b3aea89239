# The whole scheme at full size

**The question, written before the run.** With 150 real validators, 150 real banks and 60,000 tills, what are the payer's and the till's p99 at 120,000
payments a second, and if they miss, which role gives out first?

One machine cannot say. With scripted validators and banks that kept no books, delivery to 150 banks and 30,000 tills at that rate already filled its
32 cores, and it allows a process only 20,000 open files.

## What was seen

The programs were those of `1387fce4`, with two or three validators on each of 60 machines, and wallets and tills beside the gateways. The reports of these runs and of the third question's are in [runs/format-2](runs/format-2).
At 120,000 a second, p99 was 6.7 s for the payer, 9.2 s for the till and 15.8 s for a credit.

- **At 20,000 a second the main job is met:** 145 ms for the payer and 164 for the till. Credits missed, at 2.6 s. The banks' machines were 61 to 87% busy even at that rate,
  and little more at six times the rate, so a bank's cost seems to follow the number of bundles and not of its own payments.
- **At 120,000 everything is late, and nothing is wrong.** Delivery nodes' and banks' machines were about 80% busy, and the busiest archive used 4.8 cores, against 2.2 with no payees.
  The till's median was 1.8 s behind the payer's. Twelve shards' payers had a p99 of 0.6 to 0.7 s, and four had 2.4 to 9.3 s.
- **The payer's half has become slower.** That was not the question, but a first run without payees took 9.8 s, so `fb2e9d43` was run in turn with this build on the same machines.
  p99 went from 240–305 ms to 418–440 for 5% more CPU and 13% more bytes. The validators' machines were mostly 60 to 90% busy, so a small cost may be much amplified.

| A validator's mean time, ms | `fb2e9d43` | `1387fce4` |
|---|---|---|
| Checking a bundle | 8.5 to 9.1 | 14.2 to 14.9 |
| Syncing | 3.5 to 4.1 | 6.6 to 6.8 |
| Waiting for its witness | 21 to 26 | 25 to 30 |

The suspects are format 2's bytes, and the validator's new threads: six for checking where there were four, and more for links and at the witness, with two or three validators on eight cores.

## What failed

- Five runs that varied `verify_threads`, and one of the whole scheme at 60,000, were made to settle that. Their results were lost: the copy from the machines failed, and
  they were released before anyone had looked.
- The same comparison on one machine, with 11 validators at 100,000 a second, ran beside other work and shows nothing: `fb2e9d43` itself ranged from 221 ms to no p99 at all.
  The next step is to time `e3d14f9a`, which has format 2 and the old threads, against both on quiet cores near saturation.
- The floor program printed nothing within the time that it was given, so there is no ratio to the floor.

## The second question, written before the run

Is the slower tail the new threads' doing, or the bytes'? A validator's load does not depend on how many there are, so 30 on twelve machines of eight cores are as crowded as
the 150 were. One machine cannot show it: the tail comes from tunnels and other tenants taking turns with the validators' threads.
[Crowded machines](../validators/crowded-machines.md) has the answer.

## The third question, written before the run

With the validators' threads put right, and delivery nodes and banks that no longer turn to the archives when a gateway is late, is the peak met for payer, till and credit?
And is the payer's p99 at full size within 10% of `fb2e9d43`'s again? No machine has more than two validators this time, and wallets and tills have machines of their own.

The programs were those of `79a9879f`. These machines were slow: a validator took 17 µs a payment, and two filled three quarters of eight cores. Hosts withheld up to 63% of a machine's time.

- **The payer's half was still slower than `fb2e9d43`.** In turn, p50 was 369, 399 and 248 against 211, 250 and 200. p99 was 1,458, 705 and 373 against 623, 367 and 541.
  That is for 2 to 6% more CPU, and it shows how steep the edge is on which the slowest fifth of the validators stood.
- **The run at the peak was lost to a mistake in the layout.** Six delivery nodes allowed 18,000 connections each, and 60,000 tills need 120,000. The shards never ended, and the lab does not say why.
- **At 80,000 a second with 45,000 tills,** p99 was 1.2 s for the payer, 6.4 s for the till and 6.5 s for a credit. Shards on quiet hosts had 190 to 250 ms.
  The first guess was that the busiest till could not keep up. It did: the late tills were all on one machine that had lost 63% of its time, and the report listed shards in the wrong order.
- The floor's receivers were stopped before its senders had finished, so it gave only medians, of 86 to 207 ms.

## The fourth question, written before the run

The third run had too few delivery nodes for 60,000 tills, and gateways have since been rebuilt. With eight nodes and more cores for banks and tills, is the peak met?
And do edges bring 150 uneven gateways, with a wallet for each payment, near the floor? Validators are shared out by each machine's measured speed.

The programs were those of `3f50a231`, with about two validators on each machine. p99 was 245 and 717 ms for the payer, 434 and 811 for the till, and 573 and 1,008 for a credit.
With 29 paused all three took 8 s. With no banks or tills it was 207, 240 and 189, against 518, 303 and 243 for `fb2e9d43` and a floor of 96.

- **The scheme now carries the peak, with little to spare.** In one run the payer had 245 ms and credits 573. In the next, other tenants took more from the validators' machines, a queue grew for ten seconds, and the payer had 717.
- **The till is 17 to 47 ms behind the payer at the median, and 94 to 189 at p99.** In the first run most seconds had a p99 of 226 to 360 ms, and the last had 614. Delivery nodes were about 60% busy,
  and up to 44% of their time was withheld. The cause of that tail was not found.
- **The payer's half is no longer slower than `fb2e9d43`** on these machines, where a validator took 12 µs. The medians are alike, and p99 is lower, perhaps because couriers now leave a slow gateway.
  The changes were not timed apart at this size, and not again on the slower machines.
- **With 29 paused, capacity fell below the load.** Only one validator is then spare, and the worst machines had lost 38% of their time. Gateways parked and refused as designed, and every payment had its receipt in the end.
- **150 gateways with a wallet for each payment took 745 ms,** falling from 819 in the first second to 328 in the sixth. Nine of the sixteen shards had 212 to 319. The wallets start with no connections, and one gateway's machine lost half of its time.

## The fifth question, written before the run

[A smaller run](../validators/the-slowest-validator.md) showed that one starved machine held up four validators: its own two, and the two whose witnesses it had. Real banks would not share machines so.
With a machine for each validator, the new window, and delivery nodes that hedge for one another, are payer and till within 300 ms, also with 29 out? And do 150 gateways come near the floor?

The programs were those of `53645289`, with CUBIC and larger send buffers. Each is one run of 10 s, but for the fresh TLS (6 s) and the outage.

| p99, ms | |
|---|---|
| No banks or tills | 160; 201 on cold machines |
| The same with 29 paused | 590; 453 with BBR |
| 150 uneven gateways and a wallet for each payment; the same with fresh TLS for each | 181; 190 |
| The whole scheme: payer, till, credit | 208, 494, 2,195 |
| 150 gateways and wallets, through an outage of 10 s and a rebound | None: a fifth of the payments had no receipt 28 s after the quorum's return |

- **The till's and the credit's tails had four causes.** One delivery node's tunnel was full, and the others stopped hedging for it. The second busiest shop's stream fell behind on a starved machine.
  Three banks stayed too long with a late node. And two machines could not check the votes for eleven banks each. Tills of the six other nodes were 49 to 78 ms behind their payers at p99.
- **After the outage the backlog did not use the room that there was.** Once new payments had ended, only 30,000 to 50,000 a second were confirmed, with the validators idle.

## The sixth question, written before the run

Both have been worked on since, and banks and delivery nodes get half as many machines again. Do till and credit now meet their aims, also with 29 out? Do stand-alone wallets recover from an outage?
And how far is each from the floor, and from `fb2e9d43`, on the same machines?

The programs were those of `241fc412`, and [docs/performance.md](../../docs/performance.md#at-full-size) has the figures. The two slowest of the 73 machines for other roles were left idle.

- **With no fault the main job was met, in its one run:** 252 ms for the payer, 281 for the till and 438 for a credit. Both the code and the layout had changed, so neither's share is known.
- **With 29 out it was not.** Moving each witness to its validator's machine took a run with no tills to 254 ms, where the fifth run's had 453 and 590. Those were other machines, and no run here differed in that alone.
- **150 gateways took 639 ms,** where the fifth run had 181. One bundler's machine had 10,581 TCP timeouts and one shard's 5,126, and 33,000 payments were hedged. Half of the shards had under 190 ms.
  That was [one full tunnel to the wallets](../gateways/starved-gateways.md), and no regression.
- **The outage went better, and still failed.** It had no doubled payments this time, so the two runs do not compare. The backlog drained at 39,000 a second, while 7.8 million requests were answered `busy`.
  New payments' median fell from 1.9 s to 0.7 over 16 s. Near the end only 13,000 to 40,000 a second were confirmed, with nothing new to do.

## The seventh question, written before the run

Do the promises hold at full size, with real banks and tills, through 29 validators out, an outage and a power cut? One machine can rehearse that at 100 payments a second, but not at 120,000.
The same machines then say what abridged entries buy with 29 out, and whether 32 bundlers let stand-alone wallets recover from an outage.

The programs were those of `7e163d95`. **Only the first question was answered, and that in part.** None of the machines had IFMA, unlike all those of the earlier full-size runs.
A validator took 43 µs a payment, and with no fault its six cores carried 93,000 a second. Those machines were given back after that warm-up. Two small ones then had IFMA, but a second full set had none either.

What could still be afforded was one run. It went to [the check](../testing/promises-at-full-size.md), at the full rate and so in overload, since a lower rate would have left the stated size untried.
Asking again was a mistake in hindsight: it cost as much as the check at a rate that these machines carry would have.

## What to try next

1. Repeat the check, the whole scheme with 29 out, and the wallets' rebound on machines with IFMA. Look at the processors before anything else.
2. Let a starved bundler's own wallets leave it sooner than their hedge.
