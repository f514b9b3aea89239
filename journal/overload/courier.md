# The courier: hedging without feeding an overload

Superseded by [One design for overload](overload.md): a wallet now retries by a payment's age alone, and keeps no statistics.

**Problem.** A payment must get past a dead, frozen, slow or lying gateway within a second. But every extra copy is
load, and from one client an overloaded network looks just like a bad gateway.

**Options.** Only the last was built; the others were not measured.

- Hedge every payment at 250 ms. When everything is slow, this doubles the load.
- Send to the route with the fewest payments outstanding. A frozen gateway's count falls as its payments are rescued,
  so it attracts traffic again.
- Give each route a standing (prompt, slow, silent, down), and compare them. This is what is kept.

**The rules.** A payment that is overdue counts against its route only if nothing sent later has been answered, so one
contested payment condemns nobody. Slow and busy routes are avoided only while at least half are prompt; otherwise
all traffic would stampede onto whichever recovered first. An avoided route gets two copies a second as probes, and no
real payment pays for the experiment. Hedges go only to prompt routes, and two prompt receipts pay for one. Retries
wait for a window on each route, which halves on "busy". Those that may have been stamped go first, [lest their votes be forgotten](sparing-slow-validators.md#retries-that-starved).
Then come those that can still make their second, which brings latency back soonest after an outage, and then [the oldest](retry-order.md).
Retries queue by the route that they shun. With one queue, of which only the first 64 were looked at, those that needed a full route
shut out those that an idle one would have taken.

No gateway ends a payment by its word. "Invalid" is checked, and "overlaps" needs a second gateway and is still
passed on only as a hint.

**Measured** with real processes (6 validators, 4 gateways, 10,000 a second for 12 s) on a machine with a load average
of 120 on 32 cores. One gateway was frozen for 3 s and another killed. All 120,000 payments confirmed, the slowest in
384 ms, with 665 hedges and 194 retries. The frozen gateway's share of those 3 s was about 7,500 payments.

**Cost** is almost all receipts: 120 signatures for each bundle, whatever its size. `cargo bench -p tallyline-wallet`
runs flat out with receipts from 150 validators. One run each, at load averages of 110 and 80, so the rates say little.
CPU includes the stand-in gateways, and the ranges are over 1, 2 and 4 threads.

| µs of CPU a payment | Bundles of 48 | Bundles of 240 | Best rate, 48 |
|---|---|---|---|
| each batch verified alone | 31–36 | 10–13 | 69,000/s |
| batches that have queued up verified together (kept) | 15–23 | 12–14 | 231,000/s |

Pooling helps because the same 120 keys repeat. It showed no gain for large bundles. Nothing waits to be pooled, so a
courier that keeps up pays the first row's price, near four cores at 120,000 a second in bundles of 48, and gets
cheaper as it falls behind.

**Since then.** A frozen gateway was found only after 250 ms, and a stalled quorum set off hedges that outlasted it.
[Recovering from a stall](recovering-from-a-stall.md) has the rules that replaced those.

**One loop.** The courier used to give a payment back after "overlaps", and the wallet submitted it again by a backoff of its own, from 100 ms
to 30 s. Each return reset the payment's age, so a gateway saw an old payment as a first attempt, and served it before the backlog. Now a wallet's
courier treats "overlaps" as any refusal, with the longest pause, and the wallet only asks the archives meanwhile. Three constants went. The price is
that a contested payment is sent and asked about every 4 s or so while its wallet is open, where it was every 30 s, and that a long-confirmed payment's
receipt comes after a second and not at once. Load generators still stop on "overlaps", since they sign double spends and do not wait for proofs.
