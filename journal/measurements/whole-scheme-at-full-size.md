# The whole scheme at full size

**The question, written before the run.** With 150 real validators, 150 real banks and 60,000 tills, what are the payer's and the till's p99 at 120,000
payments a second, and if they miss, which role gives out first?

One machine cannot say. With scripted validators and banks that kept no books, delivery to 150 banks and 30,000 tills at that rate already filled its
32 cores, and it allows a process only 20,000 open files.

## What was seen

The programs were those of `1387fce4`. [docs/performance.md](../../docs/performance.md#at-full-size) has the machines and the figures.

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

## The fourth question, written before the run

The third run had too few delivery nodes for 60,000 tills, and gateways have since been rebuilt. With eight nodes and more cores for banks and tills, is the peak met?
And do edges bring 150 uneven gateways, with a wallet for each payment, near the floor? Validators are shared out by each machine's measured speed.
