# The ceiling with real clients

**Question.** How many payments a second does one machine carry with [the product's own wallets and tills](../testing/real-clients.md), at a p99 under 300 ms for payer and till, before anything is changed for speed?

Every run is here. They had 32 virtual cores of an EPYC with no IFMA, a release build, 2 gateways, 3 archives, 2 delivery nodes, 12 banks, 2 readers and 1,000 tills. Times are in ms. CPU is in µs a payment for one node, and for all the clients together.
*Collapsed* means that the run gave up 30 s after the load with payments unconfirmed.

## The measurement

These were made with the lab of `67494854`, before that was rebased onto other fixes. Six validators ran for 60 s, and 150 for 20 s.

| Validators | Rate | Payer p50, p99 | Till p50, p99 | Validator | Gateway | Archive | Bank | Delivery | Clients |
|---|---|---|---|---|---|---|---|---|---|
| 6 | 300 | 22, 179 | 48, 203 | 870 | 1,326 | 5,268 | 155 | 488 | 20,152 |
| 6 | 400 | 23, 193 | 53, 221 | 696 | 1,275 | 4,926 | 137 | 406 | 20,984 |
| 6 | 400 | 23, 191 | 53, 220 | 697 | 1,279 | 4,920 | 136 | 403 | 20,976 |
| 6 | 450 | 24, 195 | 57, 228 | 629 | 1,240 | 4,770 | 129 | 368 | 20,971 |
| 6 | 450 | 51, collapsed | 1,065 | 1,087 | 1,953 | 4,823 | 143 | 3,031 | 56,753 |
| 150 | 10 | 45, 228 | 191, 373 | 3,753 | 12,315 | 74,311 | 1,754 | 12,315 | 42,907 |
| 150 | 20 | 57, 252 | 210, 487 | 2,359 | 9,766 | 43,555 | 1,473 | 8,282 | 37,976 |
| 150 | 40 | 61, 322 | 207, 489 | 1,382 | 8,366 | 26,015 | 1,123 | 5,966 | 33,839 |
| 150 | 100 | 57, 416 | 207, 606 | 601 | 6,510 | 14,679 | 726 | 3,971 | 30,454 |
| 150 | 200 | 8,782, collapsed | 20,316 | 1,266 | 6,666 | 17,137 | 879 | 4,417 | 94,043 |

One more run, of 15 s at 300 a second with six validators, killed a gateway, an archive and a delivery node together for 6 s. Its p99 was 167 for the payer and 208 for the till, the slowest payer took 525, and the books balanced.

## What gives out

**With six validators, the archives.** Each gets 9.6 requests and 3.7 new connections a payment, and none has been seen above 2.2 cores, while a third of the machine is idle. An archive serves on two threads, which would explain that. We saw no single thread full, so it is not proved.
The first sign is that tills' waits jump to just over a second, which is how long a till waits for the archives, while payers are still quick.

**Overload then feeds itself.** In the second run at 450 the host took 5% of the time, and tills fell behind in the 18th second and never recovered. An archive's new connections went from 3.7 to 10.3 a payment, presumably since a request that times out loses its connection. The clients' own cost nearly tripled, so they share the blame for what followed on one machine.

**With 150, no rate is quick enough.** A till's median is 150 ms behind its payer's even at 10 a second, against 30 with six validators. Its `paid` waits for a fresh answer from the archives, which must greet the validators first. At 200 a second the machine is full, of which 300 validators and witnesses take a large part.

**New allowances set the payer's p99.** Their median was 103 to 126 ms with six validators and 200 to 250 with 150, against 23 and 57 for all payments. The earlier runs below had a p99 of 36 to 68 while the network kept up. Between the two, banks began to poll the archives for each read of an account, which is the likely cause. We did not run the two builds in turn.

A phone that is already connected saves under 2 ms at the median with six validators, since loopback has no round trip to save.

## Earlier runs

These had the lab's first version, whose tills polled their inboxes, and lasted 15 s. The last had that mended, and lasted 10 s.

| Validators | Rate | Payer p99 | Till p99 | Clients' cores | |
|---|---|---|---|---|---|
| 6 | 300 | 36 | 77 | 9.4 | |
| 6 | 600 | 3,949 | 5,341 | 15.3 | Tills took over a second from the start. |
| 6 | 900 | Collapsed | | 19.6 | [The lab blamed the clients wrongly](../testing/real-clients.md#mistakes-of-the-labs-own). |
| 6 | 1,200 | Collapsed | | 20.1 | The same. |
| 150 | 100 | 590 | 1,597 | 5.3 | The host took 22% of the time. |
| 150 | 300 | 25,690 | 28,312 | 5.5 | |
| 6 | 450 | 68 | 1,081 | 11.2 | Archives at 2.05 cores |

## With the requests cut

These are of [the trial](../testing/real-clients.md#what-the-clients-cost), which is no product. It had six validators. The first three had 1,000 tills, lasted 10 s, and still kept the wallets' queues for handing in. The rest had 400 tills, lasted 8 s, and came after the change to banks.

| Rate | Payer p99 | Till p99 | Gateway | Archive | Clients |
|---|---|---|---|---|---|
| 2,000 | 41 | 44 | 415 | 206 | 5,320 |
| 4,000 | Collapsed | | 777 | 1,399 | 16,059 |
| 6,000 | Collapsed | | 952 | 1,887 | 21,334 |
| 2,500, in four runs | 217 to 220 | 220 to 223 | 366 to 384 | 244 to 260 | 3,622 to 4,516 |
| 4,000 | 467 | 520 | 290 | 192 | 3,539 |

The run at 2,000 failed on the lab's mistake about labels, and on nothing else.
