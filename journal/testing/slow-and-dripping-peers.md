# Slow and dripping peers, and links that are replaced

Run on commit `428ec7f5`, with six validators as real processes on one busy machine. It follows the fixes for [narrow and mended lines](core-on-real-lines.md).

## Found

A reader in a backlog asks for bodies only 500 ms of log ahead, waits 510 ms before it asks another source, and counts no answer as over 250 ms late.
So one source can set its pace (B14). By reading, that is older than those fixes.

| Source | With it | Control |
|---|---|---|
| A validator holds its bodies for 0.61 s, and the others are 150 ms away | A reader that began 20 s behind was 22 s behind after 50 s. With the others 80 ms away, 15 s in two runs | 0.2 s behind after 10 s |
| Archive 0 hangs up when asked for bodies | 20 s of pruned history took 36 and 38 s | 1.7 s with it down |
| Archive 0 is honest, and 470 or 400 ms away | 25 s of pruned history took 25 and 21 s | 2.5 and 2.0 s if archive 1 is the far one |

## Held

- **Replaced links.** In 70 s at 500 payments a second, the lines of three witnesses and two validators lost all packets 89 times, some during a pause. Every node was ready afterwards.
  All 35,000 payments had receipts, and an audit found no evidence. Validators and witnesses ended with as many open files as they began with.
- **Dripping.** A validator, and then an archive, gave bodies a byte every 4 s, or one every 9 s, or one and hung up, or answered only markers, or forged markers.
  `follow`, `audit`, `audit --cut` and `settle` all ended, readers and audits had every payment, and the cut gave one digest. The slowest took 62 s.

## Leads

- An archive that catches up uses the same follower, so the same sources should hold it back, and banks' credits with it.
- An audit's logs share eight links to an archive, and each waits its turn for a dripping one. With 150 logs that may be ten minutes or more.
- An archive that answers in bursts, just before a far honest one, may close that one's window.
- After the replaced links, archives had some 35 more open files than before the load, and gateways 12 and 37 more. Which files was not looked at.
- The couriers' scouts were only read.
