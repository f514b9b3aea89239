# Rationing a relay that is told `Busy`

Superseded by [One design for overload](overload.md): validators no longer say `Busy`, so there is nothing to ration.

**Problem.** With validators held to 800 payments a second by the strangers' quota and offered twice that, gateways fell to about 65 a second
and stayed there after the load had gone ([overload, from outside](../testing/overload-from-outside.md)). In virtual time, four gateways fell to nothing.

**Cause.** Three things fed each other. Retries come a few at a time, and a validator charges for any bundle as for 16 payments. Each relay
always allowed itself 512 payments in flight, which in such bundles is up to ten seconds of the whole quota. And the limit was lifted whenever
nothing was late. So validators dropped most bundles, each of them different ones, and what they did stamp ran out of time short of a quorum.

**Rule.** Once the validators that have not lately said `Busy` are fewer than a quorum, the relay is rationed. It keeps in flight only what
finished in the last 500 ms, plus 32 payments, and a bundle waits for 32 payments or 100 ms. The rest is told `Busy` at the gateway, where it
has cost the validators nothing. Liars alone are too few to start this. Validators are unchanged: their least charge protects readers.

In virtual time, the share of the quota that was confirmed in seconds 5 to 20 of the overload, and when the last payment was:

| | 2 gateways | 4 | 16 |
|---|---|---|---|
| Before | 79%, by 50 s | 61%, never | 12%, not by 80 s |
| The smaller limit alone | 97%, by 45 s | 96%, by 50 s | 77%, not by 80 s |
| **With fuller bundles, as built** | 98%, slowest 40 s | 96%, slowest 42 s | 79%, slowest 55 s |

With real processes on a shared machine, default bundle timing, one run each. The load lasts for the first 20 s:

| Confirmed a second, in each 10 s | | | | | | Receipts of 32,000 |
|---|---|---|---|---|---|---|
| Before | 484 | 602 | 114 | 66 | 65 | 9,392 after 60 s |
| Rationed | 781 | 802 | 621 | 609 | 597 | All, the slowest in 52 s |

**Before the first `Busy`.** By then a bundle has waited 400 ms and been dropped, and its payments miss their second. So once any bundle is 250 ms old,
small ones gather as if rationed for the next 3 s. That costs a quiet gateway's payments up to 100 ms each, after any such delay, and one with 32 payments
waiting nothing. At half of the quota, in virtual time, the slowest payment through two gateways fell from 1,523 to 434 ms. With no 3 s it was 1,321 ms.
That was still marginal: the independent check then caught two payments at 1.3 s, and four gateways took 1.6 s in virtual time. By the time a bundle is 250 ms old, the
queue behind it is already at 400. So the test is now relative: 60 ms over the quickest that a quorum has lately answered, with three bundles or more in flight. Bundles are then 100 ms
apart, for 3 s, or for 60 s after a relapse. In virtual time the slowest payment takes 313 ms with two gateways and 579 with four. The price is up to 100 ms for a quiet gateway's
payments after a smaller delay than before.

Three wrong turns on the way. With no long spell, the queue came back every 5 s. With no count of bundles, one hiccup gave a trickle a p99 of 108 ms. And waiting for 32 payments starved a relay whose
bundles are *full* at one or three, which the simulator found in four seeds of 20,000.

**What failed.**

- Re-sending dropped bundles oldest first, so that validators would agree on which to stamp. It made no difference, and is not kept.
- Rationing for 5 s after the last `Busy`. It slowed service after an outage, which a test of the relay caught. And a load that fits the quota
  only in full bundles relapsed every 8 s. Now it lasts 400 ms, or 60 s if it is needed again within 5 s.
- Letting those 400 ms end while bundles still queued. One of sixteen relays seldom hears `Busy`, and they rushed in too early.

**Limits.**

- A relay learns of a quota only by exceeding it. Sixteen gateways confirm almost nothing for the first 4 s.
- After the load, a backlog can drain at only 65 to 80% of the quota. The likely cause is that couriers hold retries back while receipts are slow.
- Not measured: rationing with 150 gateways, or at peak load.
