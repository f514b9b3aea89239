# Many small gateways

Superseded in part by [One design for overload](../overload/overload.md): the shared budget of small bundles stands, and the rules for runs, hedges and sparing are gone.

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
**150 gateways with 150 validators had not been run.**

## What failed

- Only small bundles were charged to the budget. With a long interval, a gateway would then cut all the small bundles that it
  could afford on top of its full ones. Now all are charged, and the last payments of a stream leave when it falters.
- That was at first "after twice the time that the last bundle took to gather", and a test's slowest payment went from 90 to
  97 ms. It is now an eighth more.
- Encrypting a large bundle from where it lies saves one of two copies, which together are a tenth of a hot gateway's CPU. It
  measured no better (1.37 and 1.31 cores, against 1.30 and 1.27), and was taken out.

## The miss on separate machines

Then they were run, and p99 was 1.9 s. There was no profile, but every node's metrics were kept, as were the reference run's.

| | 16 gateways | 150 |
|---|---|---|
| Bundles a second | 1,790 | 2,560 |
| Bundles of four payments or fewer | 0.07% | 17% |
| A quorum's mean time to answer, at most gateways | 102 to 111 ms | 150 to 230 ms |
| Validators spared a bundle; and sent one late | 2.7; 0.006 | 16.0; 8.8 |
| Payments sent twice | 0.04% | 34% |
| A validator's cores; its machine busy | 1.5; 60% | 1.5 to 1.8; 67% |

The guess had been that the gateways' machines were out of CPU. They were 50 to 82% busy, and the idlest waited as long for a quorum as
the others. Three things put the usual payment near the 250 ms at which couriers hedged, and the hedges then kept it there. One is that
limit itself, which made no allowance for the longer wait for a bundle; now it does. The other two follow. One machine's eight gateways
also waited 330 to 1,440 ms for answers, which is not explained.

**Everything below is from a model or a slice. The whole has run again only [in slow motion](../testing/slow-motion.md).**

### Runs cut in two

A courier sends 64 payments to one gateway, then 64 to the next. So a small gateway hears nothing for 70 ms, by when it can afford a
cut, and it spent that on the first two payments of the run. And a lone payment after a run was taken for the end of a stream, and left alone.

Now a busy relay, among 64 gateways or more, waits for a lull of 2 ms, or 16 ms at most. It may owe one cut, and only a payment that comes
straight after a cut counts as a stream's last. The longest wait is still 75 ms. In virtual time, runs make 14 bundles a second where they made 19 to 20.

`bench/small-gateways.sh` (last in commit `53a01c0`) runs 150 gateways and 16 couriers at 120,000 a second, from cold, against **one** validator that is 80 ms away.
These are alternate runs of 10 s on 32 cores without IFMA. That machine is nearly full, so a little more work tips it over, and the gain is
larger than it would be with cores to spare.

| | p99, ms | Hedges, thousands | Validator, µs a payment |
|---|---|---|---|
| Before (`c6380d8`) | 7,602, 3,867, 3,064, 5,898 | 218, 271, 305, 227 | 57, 48, 48, 49 |
| **After** | 260, 264, 258, 258 | 20, 25, 16, 17 | 41, 41, 40, 41 |
| Before, with the later hedge (`2bd823e`) † | ∞, 5,800, 7,012 | 297, 195, 192 | 69, 51, 54 |
| **After**, with the later hedge † | 276, **1,630**, 261 | 0.6, 98, 0.5 | 41, 44, 40 |

† The host was short of CPU in all but the last of these runs. So the slice can still be tipped over.

On a shared machine with IFMA and no delay, the old rule made 2,835 bundles a second; here the new one makes 2,100 to 2,160. One more pair of runs on that
shared machine, with the delay and while it was overloaded, gave 6.1 s before and 6.8 s after.

### Sparing on a guess

A relay [spares](../overload/sparing-slow-validators.md) validators that it estimates to be behind. If it spares all that it can, the bundle needs every one
of the rest, and waits for the slowest of them instead of the 120th of 150. At 14 bundles a second the estimate rests on two or three answers.

The relay's model shows it, with 150 validators that all keep up but stall at random. The stalls are invented, but with them the rule of that run spares 16.2
validators a bundle and sends 7.3 late, much as the record does. Each cell is the payer's p99 in ms:

| While 130 or more answer, spare | Mild stalls | Middling | Heavy | No stalls, but 40 can do only 80% |
|---|---|---|---|---|
| Whoever seems behind, once over 20 do | 218 | 238 | 251 | 267 |
| The same, estimated over 1.2 s and not 0.2 | 215 | 240 | 250 | 281 |
| Nobody | 191 | 205 | 217 | 2,101 |
| **Only those who have kept a bundle waiting 180 ms** | 192 | 207 | 219 | 273 |

Sparing only while the quorum itself is late was tried first. It went on and off, and in the last case the slowest payment took 504 ms, against 280.
With 29 of 150 down, or in a network of 11, nothing has changed.

`fan_out --rate 800 --gateways 150 --runs --jitter` is one real relay against 150 such stand-ins, over TLS. Alternate runs of 15 s on a shared machine:

| | p50, ms | p99, ms | Bundles a second | Cores |
|---|---|---|---|---|
| Before (`1271b2e`) | 170, 176, 180 | 256, 266, 263 | 19, 20, 18 | 0.25, 0.27, 0.23 |
| **Both changes** | 155, 158, 154 | 203, 213, 180 | 14, 14, 14 | 0.21, 0.26, 0.20 |

In three earlier rounds, waiting for runs alone took p99 from 262, 256 and 254 ms to 249, 234 and 243.

### Left alone

- **What readers are sent.** Their 51 MB/s is what that run's bundles come to, with a third of the bodies sent twice. Without the copies, and at 2,150
  bundles a second, the same arithmetic gives about 43. That was not measured; the 45.1 above was, at 3,000. Short names for stamps would save up to 8 MB/s, but a reader could
  then not check a seal until another validator had told it the roots.
- **A gateway's own cost.** Its profile is still flat: 43% kernel, a fifth signatures, and about 90 wake-ups a bundle. Reading answers only once a millisecond would save some of those,
  and delay every receipt. Not built, since the record does not blame the gateways' CPU.
- **The cold start.** All 22,500 links were open seconds before the load. In its first second a gateway touched 27 MB of new memory, as a large one does, but there were six to a machine.
  What that cost is not known.
