# What tills ask the archives when a node fails

## The problem

Once [an ordinary sale asked nothing](a-sale-asks-nothing.md), the archives' load came from what all tills do at once in a fault. We read the watch for such crowds, and found three.

| Fault | The crowd | Now |
|---|---|---|
| One of two delivery nodes is down. | Every till held a stream at every archive, so each archive sent a page for every payment. | A till holds one, at its account's first archive that answers. Each archive has a third of the tills. |
| A node comes back, and tells its tills of a gap. | None of them was abreast until it had read the archives again, so each searched for its sales meanwhile. | A gap does not count while the other lane has gone on. The archives are still read once. |
| An archive is down. | A visit that failed counted as a reading. Each till then tried every second to ask that archive about each payment, and did ask once it was back. | A till waits until it has read that archive, whose list then names nearly all of them. Delivery nodes [hand in](delivery-hands-in.md) what it lacks meanwhile. |

A tester (a model) then found that the SDK's till never handed in a receipt that its payer had shown, while the archives stayed behind. It stood behind an earlier payment, which waited for them to be read. `accept` now ends those waits, in both languages.
A receipt that came from a delivery node still waits until its archive has caught up.

The first row has a price. If the last node hides a payment, and the one archive hides it too or is far behind, the till hears at its next visit to the others. That takes three faults at once.

## Numbers

Each case of `bench/one-machine.sh` ran once, with real clients, 100 tills and 600 payments a second for 12 s, on a machine with a load near 100. Nothing was run without these changes, and nothing near the machine's capacity.

| Fault | Tills' p50, p99 and slowest, in ms | An archive's CPU for a payment, in µs |
|---|---|---|
| None | 25, 43, 61 | 327 |
| A delivery node is killed for 6 s | 25, 44, 60 | 352 |
| One hangs for 6 s | 27, 51, 64 | 294 |
| One stutters | 29, 56, 88 | 328 |
| An archive is killed for 6 s | 25, 45, 63 | 265 |
| One hangs for 6 s | 25, 46, 56 | 308 |

In no case did an archive get more than 0.013 requests a payment from tills, besides the expiries. A node that is only slow was not run.

## Both nodes hide a payment

This is still open: the till hears within a minute. A till can only learn of a payment from someone whom it listens to, so the cure is a third stream for every till, at all times.

| Option | Verdict |
|---|---|
| Always hold one archive's stream | Built, as [a patch](always-one-archive.patch) of one line in each language. With it the SDK's till heard in 0.1 s, where the unpatched Rust till took 38 s. Not kept, for the reasons below. |
| Hold it only while a sale is open | A till that sells has a sale open most of the time, so it costs nearly the same. |
| Hold it once a visit has caught the nodes hiding | The first sale is as late as before. Nodes that are only overloaded look the same, and would send all their tills to the archives. |
| A third lane | It helps only against two nodes, and a network of two has no third. |

The killed node above shows the patch's cost, since each till then held that stream for about 5 of the 12 s. Allowing for the other roles being 7% cheaper in that run, an archive took roughly 100 µs more for each payment, which would be 12 cores at the peak.
An archive that sent ids twice a second, as the nodes do, might need under 2, by arithmetic. But each would hold 20,000 streams, and tills would fetch from the archives whenever the nodes fell behind, which [has fed an overload before](delivery.md#lateness-that-made-more-work).
