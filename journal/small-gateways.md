# Many small gateways

## The problem

With 150 gateways at 120,000 payments a second, nine to a five-core machine, p99 was 10 s. Each cut a bundle every 25 ms, so
the network carried 6,000 bundles a second where 16 gateways made 2,500. A reader needed 2.15 cores and 60 MB/s.

A profile of one such gateway is flat: a third or more is the kernel, a sixth signatures, and no timer or thread stands out.
Nothing is sent to a gateway for a seal or a heartbeat. The cost is bundles, about 5 ms of CPU each.

`fan_out`, with 150 stand-in validators over TLS at round trips of up to 80 ms. Single runs of 3 s on a shared machine:

| Payments a second | Bundles a second | Cores | p50 / p99, ms |
|---|---|---|---|
| 800 | 40 | 0.28 | 99 / 114 |
| 800 | **13** | 0.15 | 126 / 185 |
| 7,500 | 166 | 1.09 | 91 / 102 |
| 7,500 | **111** | 0.71 | 90 / 98 |
| 21,000 | 250 | 1.53 | 87 / 91 |
| 21,000 | **118** | 0.99 | 91 / 110 |

The rows of 111 and 118 are the adaptive rule itself. The others used fixed pacing, at about the rate that it gave or gives.

## Options

- **Validators say how many bundles they get.** Not built. It needs a new message, a median against liars, and a loop that
  can oscillate. It would save up to 50 ms at middling loads, where there are 300 to spend.
- **Each gateway takes an equal share of 2,000 small bundles a second.** Kept. The network file says how many share it. Up
  to 50 gateways that changes nothing, and with 150 a payment waits up to 75 ms. Saved cuts still send a trickle at once.
- **One runtime thread for a gateway.** 0.13 cores against 0.15 at 800 a second, but p99 127 ms against 91 at 21,000. Not kept.

A bundle is now worth its votes at 64 payments, not 48, and such bundles are 8 ms apart, not 4. That adds about 2 ms to the
longest wait at 7,500 a second, and 4 ms at a hot gateway, which then makes half as many writes.

A courier adds the longer wait to its hedge delay. Its own estimate would miss it whenever few payments wait that long.

## Figures

In virtual time, one of 150 gateways at 800 a second cuts 15 bundles a second of an even stream, 18 of a courier's runs of 64,
and 24 of runs of 100. The reader's benchmark now takes 20, and a whole reader over TLS used 1.74 cores and 45.1 MB/s, with a p99
of 100 ms, in one run of 12 s on a shared machine.

With real processes on 12 cores of a shared machine, 6 validators delayed by 80 ms, 150 gateways and 30,000 a second, p99 went
from 165 to 117 ms and hedges from 2,849 to none, in one run each. A validator's cost did not fall: 27 and 28 µs a payment. At
60,000 those cores are too few, and p99 varied with the machine's other work: 0.8 to 7.4 s before, 0.2 to 9 s after.
**150 gateways with 150 validators were not run.**

## What failed

- Only small bundles were charged to the budget. With a long interval, a gateway would then cut all the small bundles that it
  could afford on top of its full ones. Now all are charged, and the last payments of a stream leave when it falters.
- That was at first "after twice the time that the last bundle took to gather", and a test's slowest payment went from 90 to
  97 ms. It is now an eighth more.
- Encrypting a large bundle from where it lies saves one of two copies, which together are a tenth of a hot gateway's CPU. It
  measured no better (1.37 and 1.31 cores, against 1.30 and 1.27), and was taken out.
