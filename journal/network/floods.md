# Floods

Superseded in part by [One design for overload](../overload/overload.md), where it has validators answer "busy". They now stop reading the link instead.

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
only one that has been quiet for 300 ms goes. HTTP uses the same rule, with 2 s. Handshakes have their own thread. Lock-outs are
shown by tests, not by the table, whose honest links were open before the flood.

**The kernel held megabytes for each deaf client.** Strangers' unsent bytes are now capped at 128 KiB. Peak TCP memory
under `deaf`, the attackers' included, went from 9.7 and 11 GiB to 3.8 and 7.3.

## Clients that never read, again

A profile and the kernel's count of each socket, at 40,000 a second under `deaf`, showed four costs.

- **The attackers' own**, which is the largest: over a core, most of it the kernel clearing pages for 3 to 4 GB of their send
  buffers. They share the machine, so that comes out of the nodes' cores. The flood was left as it is.
- **An honest link waited its turn among known forgers.** A link that is new during a flood shared one toll with 128 of them.
  Blamed links now have a toll of their own. The first second's p99 went from 377 to 95 ms, in one run each.
- **Receive buffers had been left to the kernel**, which grew them to 644 MB over six validators. Now a stranger's window is
  64 KiB at a validator or an archive and over HTTP, and 512 KiB on a gateway's links: 64 MB. At a round trip of 80 ms that should
  limit one link to about 3,500 and 28,000 payments a second; not measured.
- **A validator read and copied a megabyte for each deaf link.** A stranger's queue is now 128 KiB, and a validator's memory under
  the flood went from 497 to 287 MiB. Strangers' reads from disk rest three times as long as they took, and in a flood a gateway
  reads no further ahead than a link's credit.

Below is the slowest honest payment in ms, in every run of three series. All payments were confirmed in all of them. Nodes, wallets
and attackers were held to 12 cores of a shared machine, **which other work was not kept from**. In brackets are the cores that it took,
where that was measured. No history was checked. Only the second and third series have the limit on reading ahead.

| Load | Flood | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| 6 validators, 80,000/s, 8 s | `deaf` at `132d720`, alternately | **3,839** | 858 | **2,676** | **13,970** | **1,859** |
| | `deaf` | 352 | 302 | **3,166** | **2,966** | 974 |
| | `forged-links` | 161 | 187 | 749 | 129 | 350 |
| | `status` | 122 | 161 | 129 | 198 | 420 |
| 6 validators, 60,000/s, 8 s | `deaf` | 337 (1.8) | **2,756** (6.0) | **10,259** (7.6) | **20,617** (8.0) | 274 (1.6) |
| | `forged-links` | 146 (1.0) | **2,573** (4.6) | **3,833** (8.3) | **4,519** (7.6) | **2,696** (5.0) |
| | `status` | 115 (0.2) | **1,549** (6.7) | **5,862** (8.5) | **7,115** (4.8) | 551 (3.2) |
| 11 validators, 20,000/s, 6 s | `deaf` | 145 (2.2) | 228 (3.8) | 117 (3.2) | 256 (3.4) | 74 (1.7) |

So the load that missed before now holds, and **the promise is not shown at higher rates**. 80,000 a second takes about ten of the
twelve cores with no flood. In every miss the wallets themselves sent at least 300 ms late at p99, and in the second series every miss
had lost over a third of its cores. Payees fared worse than payers when cores were short: up to 5 s where payers stayed under 1.
The older build also lacks other changes of the same day.

## Forgers and a wallet that goes straight to the validators

The check from outside timed `pay --direct` under `forged-bundles`: 1.0 to 1.8 s as the flood began, from any address. Each forged bundle puts the strangers' shared
budget into debt for five times its size, and the wallet waited for that debt, and then for 32 forgers' turns.

A budget for each address would multiply the CPU that strangers can take. Serving the smallest bundle first would leave the debt. Neither was built. While there are forgers,
small bundles now have an express batch that goes ahead of the debt but is charged to it, and addresses with no forgery go first. The same trial then gave 43 to 108 ms
in 50 payments, half of them from the attacker's address, on a shared machine. `an_honest_stranger_gets_past_forgers…` also tries forgers who pick their size to suit.

## A new link for every forgery

The check from outside saw `pay` take 0.3, 0.9 and then 2.1 s as `forged-churn` went on. The attacker's address had nothing to do with it. A link with no reputation paused for its share of 2,000
payments a second, and that pause grows with the number of links that are pausing. Since gateways began to give signs of life, each attacker had a frame to read at once, and left for a new link. Its old one
stayed in the queue, unread, until all 4,096 slots were taken: 4,096 ÷ 2,000 is the 2 s. Any attacker could have done the same by holding links open.

Noticing closed links sooner would beat only this flood. Instead a link's first payment never waits, since a handshake costs about what finding a forgery does, and a pause ends when the link is judged. So a lone payer
is not slowed at all, and a forger's link moves to the blamed at once. The slowest `pay` of 14 under that flood then took 222 ms, in one run on a busy machine.

That also answers a worry of the hostile review, that a suspended bank's wallets keep the alarm raised. They may, and their refusals must count, since each first attempt costs every validator a check. But a raised
alarm now costs only a new link with many payments, whose speed multiplies by eight with each round trip.

## What remains

- Strangers' links are bounded to one thread of a validator, but that thread has the same priority as the rest. Readers are
  strangers too, and lowering it was not tried.
- A gateway holds a frame of up to 1 MB for each of its 4,096 links.
- **An attacker at a wallet's own address delays its direct payments.** The check from outside found 1.6 to 1.8 s under `idle`, against 58 to 77 ms from another
  address. The wallet waited for a seat to have been quiet for 2 s. With 300 ms, 31 payments took 45 to 198 ms. That beats this flood, but not one that sends a frame now and then, and nothing else
  tells the two clients apart. So P4 now states the limit. Payments through gateways were not delayed.
- Busy links from 256 [different networks](../bugs/H20-one-prefix-takes-every-seat.md) still keep other strangers from a validator. Listed keys get in.
- Strangers share one budget for signatures. Forgers still slow a stranger whose bundles hold over 128 payments, and, if theirs are as small as its own, one at their address.
- A gateway's credit is by link. Replays less than 500 ms old count as new, and so does a receipt with a postdated vote.
  An attacker with money can buy credit, or simply overload the gateway and take a share for each of its links.
- HTTP has only its limit for each address. Replays from many addresses were not tried.
- A validator's `/metrics` shares the thread that makes seals, so it belongs on a private address.
