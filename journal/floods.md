# Floods

## The problem

Every queue was bounded and senders took turns, so floods were believed to be dealt with. None had been tried.
`tallyline-lab run --flood KIND` tries them, and seven of its kinds put payers or payees over a second.

Six validators, two gateways, 5,000 honest payments a second for 6 s, one run each, on a shared 32-core machine with a
load average of 50 to 120. The attackers are on the same machine. Figures are the payer's p99, the payer's slowest and
the payee's p99, in ms; ∞ means unconfirmed 8 s after the load. Three runs with no flood had a p99 of 42, 43 and
182 ms, so smaller differences mean nothing. No run broke a safety promise.

| Kind | Attackers | Before | After |
|---|---|---|---|
| `none` | no flood | 43 / 56 / 45 | 182 / 211 / 180 |
| `forged-links` | 32 links a gateway | ∞ / ∞ / ∞ | 75 / 103 / 80 |
| `forged-churn` | 128 a gateway, a new link for every 16 | 4,915 / 5,846 / 4,882 | 664 / 711 / 659 |
| `forged-http` | 128 a gateway | 138 / 159 / 137 | 31 / 36 / 37 |
| `forged-bundles` | 32 strangers a validator | 489 / 579 / 3,211 | 62 / 83 / 71 |
| `forged-listed` | 4 links a validator, with a gateway's key | ∞ / ∞ / ∞ | 594 / 777 / 631 |
| `replays` | 32 links a gateway | ∞ / ∞ / ∞ (*) | 340 / 395 / 326 |
| `replays-http` | 128 a gateway | not measured | 28 / 40 / 35 |
| `scraps` | 32 a validator, empty bundles | 133 / 184 / 146 | 127 / 154 / 138 |
| `status` | 128 at the archive | 93 / 119 / 102 | 30 / 36 / 37 |
| `deaf` | 128 a validator, gateway and archive | 6,029 / 6,124 / 6,062 | 77 / 91 / 251 |
| `old-bodies` | 32 a validator and archive | 79 / 108 / 516 | 57 / 100 / 69 |
| `rewinds` | 32 a validator | 65 / 89 / 8,651 | 66 / 87 / 68 |
| `handshakes` | 64 a port | 172 / 238 / 172 | 62 / 116 / 69 |
| `idle` | 400 a port | 120 / 177 / 119 | 43 / 64 / 60 |

(*) With forgeries already dealt with: 5,078 of 30,000 were confirmed.

The table was measured before the cap on unsent bytes, below.

With 11 validators and 20,000 a second, the payer's p99 was 146 ms with no flood, 53 under `forged-links`, 98 under
`replays`, 42 under `forged-bundles` and 684 under `status`. **Under `deaf` it missed in two of five runs**: 1,360, 469
and 528 ms, and with unsent bytes capped 1,122 and 467. In those two, and under `status`, the fleet itself sent 120 to
250 ms late at p99 for want of a core, so the machine was part of the cause. Peak load and 150 validators were not measured.

## What gave way, and what was done

**Shedding is not free.** Gateways and validators read whatever came and answered "busy", on the one task that also
serves honest traffic. Two million forgeries a second left an honest link one small frame for each turn of the queue.
A link that is not read costs nothing, so links that are over a shared rate now pause (`link::Toll`), and a turn takes
all the frames that have arrived.

**Blame does not stick to a new link, and replays need no forgery.** Anyone can copy payments out of the log, and each
comes back with votes on a different bundle. So speed is now earned: a receipt for a new payment is worth eight
submissions, and links with none share 2,000 a second. That applies only while over 200 forgeries or replays a second
arrive, or every honest burst on a new link would pay for it. A link that is new during a flood is slow for its first
second, which is the whole of the figure for `forged-churn`.

**A wrong guess.** The first toll gave each link its own small burst. Many links, each just under it, never paused.

**A cancelled read gave its turn back while its thread ran on.** So repeating `Follow` started any number of disk reads.

**Seats were first come, first served, and given before the key was seen.** Now each listed key has eight of its own,
and a witness has none for strangers. In a full room, the address with the most seats gives up its quietest; among equals
only one that has been quiet for 2 s goes. HTTP uses the same rule. Handshakes have their own thread. Lock-outs are
shown by tests, not by the table, whose honest links were open before the flood.

**The kernel held megabytes for each deaf client.** Strangers' unsent bytes are now capped at 128 KiB. Peak TCP memory
under `deaf`, the attackers' included, went from 9.7 and 11 GiB to 3.8 and 7.3. Receive buffers are left to the kernel,
since a fixed size would cap a distant wallet's link.

## What remains

- More than 256 addresses, each with a busy link, still keep other strangers from a validator. Listed keys get in.
- Strangers share one budget for signatures, so forgers slow wallets that go straight to validators. Not measured.
- A gateway's credit is by link. Replays less than 500 ms old count as new, and so does a receipt with a postdated vote.
  An attacker with money can buy credit, or simply overload the gateway and take a share for each of its links.
- HTTP has only its limit for each address. Replays from many addresses were not tried.
- A validator's `/metrics` shares the thread that makes seals, so it belongs on a private address.
