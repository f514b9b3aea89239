# The ceiling with real clients

*Superseded by [the second measurement](real-clients-second.md), made after the clients' requests were cut.*

**Question.** How many payments a second does one machine carry with [the product's own wallets and tills](../testing/real-clients.md), at a p99 under 300 ms for payer and till, before anything is changed for speed?

Every run is here. They had 32 virtual cores of an EPYC with no IFMA, a release build, 2 gateways, 3 archives, 2 delivery nodes, 12 banks, 2 readers and 1,000 tills. Times are in ms. CPU is in µs a payment for one node, and for all the clients together.
*Collapsed* means that the run gave up 30 s after the load with payments unconfirmed.

## The measurement

These were made with the lab of `67494854`, before that was rebased onto other fixes. Banks then polled the archives for every allowance, so [the runs without that poll](#without-the-poll-for-an-allowance) supersede the times at 400 and 100 a second. Six validators ran for 60 s, and 150 for 20 s.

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

This section describes the runs above.

**With six validators, the archives.** Each gets 9.6 requests and 3.7 new connections a payment, and none has been seen above 2.2 cores, while a third of the machine is idle. An archive serves on two threads, which would explain that. We saw no single thread full, so it is not proved.
The first sign is that tills' waits jump to just over a second, which is how long a till waits for the archives, while payers are still quick.

**Overload then feeds itself.** In the second run at 450 the host took 5% of the time, and tills fell behind in the 18th second and never recovered. An archive's new connections went from 3.7 to 10.3 a payment, presumably since a request that times out loses its connection. The clients' own cost nearly tripled, so they share the blame for what followed on one machine.

**With 150, no rate is quick enough.** A till's median is 150 ms behind its payer's even at 10 a second, against 30 with six validators. Its `paid` waits for a fresh answer from the archives, which must greet the validators first. At 200 a second the machine is full, of which 300 validators and witnesses take a large part.

**New allowances set the payer's p99 in these runs.** Their median was 103 to 126 ms with six validators and 200 to 250 with 150, against 23 and 57 for all payments. The earlier runs below had a p99 of 36 to 68 while the network kept up. Between the two, banks began to poll the archives for each read of an account, and the next section bears that out as the cause.

A phone that is already connected saves under 2 ms at the median with six validators, since loopback has no round trip to save.

## Without the poll for an allowance

`448c77ed` lets a wallet [fetch an allowance with no poll of the archives](../banks/a-poll-for-each-read.md#no-poll-on-a-payments-path). To see what that gains, `5f2597e3` (*before*) and `b5958a94` (*after*) ran in turn on one machine of the same kind, three times each, with no warm-up.
Each turn ran both cases, and no run is left out. The lab is the same in both commits. They are 22 commits apart, so the change was not built quite alone: the others that change the product concern when an archive calls a feed fresh, an archive that missed an addition, and the mending of amendments' files.

```sh
SECONDS_TO_RUN=30 bench/one-machine.sh real-400
SECONDS_TO_RUN=20 bench/one-machine.sh real-wide-100
```

All twelve runs confirmed every payment, with no violation, wrong answer or client's error, and their books balanced. *Host* is the share of the time that the host took, set-up included.

**Six validators, 400 a second for 30 s.** Of 12,000 payments, 1,179 needed a new allowance.

| Turn | Payer p50, p99 | Till p50, p99 | New allowance p50, p99 | Validator | Witness | Gateway | Reader | Archive | Bank | Delivery | Clients | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before, 1 | 25, 194 | 56, 223 | 118, 225 | 721 | 107 | 1,322 | 399 | 5,114 | 133 | 425 | 21,731 | 1.0% |
| Before, 2 | 23, 194 | 52, 221 | 119, 229 | 708 | 102 | 1,307 | 390 | 5,071 | 133 | 424 | 21,122 | 1.5% |
| Before, 3 | 24, 189 | 54, 222 | 115, 229 | 695 | 102 | 1,277 | 375 | 4,908 | 132 | 404 | 20,715 | 0.3% |
| After, 1 | 22, 35 | 51, 76 | 23, 37 | 693 | 101 | 1,266 | 375 | 4,859 | 108 | 402 | 20,743 | 0.7% |
| After, 2 | 22, 36 | 51, 78 | 24, 38 | 696 | 103 | 1,278 | 378 | 4,868 | 102 | 405 | 20,932 | 0.3% |
| After, 3 | 23, 37 | 52, 78 | 25, 39 | 694 | 101 | 1,267 | 374 | 4,820 | 103 | 407 | 20,631 | 0.2% |

**150 validators, 100 a second for 20 s.** Of 2,000 payments, 209 needed a new allowance, so that column's p99 rests on two or three payments.

| Turn | Payer p50, p99 | Till p50, p99 | New allowance p50, p99 | Validator | Witness | Gateway | Reader | Archive | Bank | Delivery | Clients | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before, 1 | 75, 541 | 256, 815 | 332, 713 | 618 | 155 | 6,283 | 4,337 | 14,502 | 773 | 4,029 | 32,035 | 3.3% |
| Before, 2 | 57, 416 | 211, 590 | 261, 594 | 600 | 147 | 6,524 | 4,152 | 14,876 | 747 | 4,080 | 30,244 | 0.4% |
| Before, 3 | 60, 385 | 211, 561 | 264, 557 | 603 | 149 | 6,441 | 4,088 | 14,622 | 749 | 4,070 | 30,273 | 0.6% |
| After, 1 | 55, 102 | 198, 338 | 58, 108 | 585 | 143 | 6,326 | 3,994 | 14,393 | 708 | 3,975 | 29,676 | 0.1% |
| After, 2 | 60, 110 | 213, 360 | 63, 93 | 608 | 149 | 6,579 | 4,224 | 14,911 | 727 | 4,133 | 30,729 | 1.2% |
| After, 3 | 54, 88 | 195, 356 | 57, 92 | 586 | 142 | 6,340 | 3,998 | 14,473 | 693 | 3,968 | 29,490 | 0.1% |

**The gain is in the slowest payments.** By the median of three runs, the payer's p99 fell from 194 to 36 with six validators, and the till's from 222 to 78. With 150 they fell from 416 to 102, and from 590 to 356.
A payment with a new allowance now takes 1 to 3 ms longer at the median than payments in all, where it took about 95 ms longer with six validators and 200 or more with 150. The medians of all payments hardly moved.

**It shows no gain in capacity.** With six validators a bank takes a fifth less CPU, but banks were never the limit. An archive gets 9.3 requests a payment where it got 9.5, and its CPU fell by 4%, which is about the spread of the runs before.
With 150 an archive gets 11.3 to 11.4 where it got 11.6 to 11.8, and its CPU is unchanged. So we expect the same ceiling, but no other rate was run again.

**With 150 the till still misses 300 ms,** in all three runs. Its median is still 140 to 155 ms behind its payer's.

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
