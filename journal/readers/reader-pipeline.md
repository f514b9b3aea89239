# Keeping up on real machines

Superseded in part by [Stalls](reader-stalls.md), as to the tables, and by [A reader that is far behind](reader-catches-up.md), as to who is asked for a body.

## The problem

150 validators at round trips of 20, 40 and 80 ms, 16 gateways, 120,000 payments and 2,500 bundles a second. The reader
had a four-core virtual machine, on which a fresh page costs about 8 µs and single links often stall for 0.2 to 1.5 s.

| At 71f8de6 | Payee p50 | Payee p99 | Past-perfect lag, p99 | Cores | RSS |
|---|---|---|---|---|---|
| No faults (the payer's p50 was 102 ms) | 145 to 161 ms | 450 to 670 ms | 420 to 650 ms | 1.0 to 1.16 | 1.2 GiB |
| 29 skewed, 29 frozen for 20 s, a storm of retries | 8 and 17 s behind | one never caught up | | | 1.9 GiB |

The benchmark had said 89 ms, because it left out the time spent computing. It now also runs a whole reader in real time
over TLS, and has cases for skew, frozen validators, stalled links, duplicates and a paused reader.

## What was changed

- **Three stages.** One thread reads all sockets, at most once a millisecond, and hashes bodies. Two check seals. The
  serial thread only decides. A record is still admitted by the follower before it is checked, so a liar's budget holds.
  Putting the view on a thread of its own was not tried: releasing a bundle relies on nothing being between the layers.
- **A slow clock could stop a reader from catching up.** Logs are read in step by timestamp. With 29 validators down, the
  rest waited for a log whose clock was 2 s slow, while that log waited for bundles that nobody else had shown yet, and so
  were rationed. A log that waits for a lone bundle now counts as ahead. In virtual time, after a pause of 4 s, the old
  reader was late for 5.7 s more and 257,040 payments were not confirmed in full; the new one for 0.3 s, and none.
- **A payment in several bundles keeps its votes by bundle,** for up to eight bundles. Before, each vote outside its first
  bundle was kept with the payment at 340 bytes, up to 51 kB a payment. Beyond eight it still is, which bounds the work.
  Voters are bit sets, so a second vote is found by an AND, and neighbours with equal sets share their bounds.
- **Bodies are hedged after 1.5 times the source's usual time and 10 ms,** where it was 80 ms for a near one. A source that
  is overdue is not asked again until it answers, and is then forgiven in seconds. With stalling links, in virtual time,
  p99 went from 124 to 89 ms, and the lag's from 123 to 81 ms.
- **Reviews are spread over turns.** A link that came back after 1.5 s made some 3,750 bundles due at once. Spreading them
  took p99 with stalling links from 330 to 164 ms.
- **The tables of ids and payers keep no keys.** A slot is 8 or 12 bytes, so they need no shards, and are sized once
  ([which was wrong](reader-stalls.md)). The
  memory limit went from 768 to 672 MiB, which holds as many payments as before.

## Figures

`cargo run --release -p tallyline-reader --example peak -- sockets 16 SCENARIO`. Single runs, on a shared 32-core Xeon
under a load average of 30 to 100, where the reader's threads often waited for a core half as long as they ran. Runs
differed by far more than a fifth. Neither an idle machine nor the machines above were measured for this table.

| Before → after | p50, ms | p99, ms | Lag p99, ms | Cores | Serial, after | MB/s |
|---|---|---|---|---|---|---|
| Ordinary | 254 → 94 | 940 → 110 | 995 → 81 | 1.45 → 1.72 | 0.58 | 58 → 43 |
| Stalling links | 498 → 103 | 1,294 → 164 | 1,378 → 160 | 1.82 → 1.92 | 0.75 | 63 → 43 |
| Half of all payments twice | 12,560 → 128 | 16,372 → 244 | 14,744 → 238 | 1.28 → 1.95 | 0.85 | 16 → 58 |
| All of: skew, 29 frozen, stalls, duplicates | 303 | 1,164 | 2,541 | 2.03 | 0.97 | 56 |

The last row is after the change only. With 29 frozen, any stalled link is needed for a quorum: in virtual time its p99 is
1,130 ms. Starved of cores, the same case gave 3.8 s, and the ordinary one 129 to 309 ms. The ordinary and duplicate rows
were measured before reviews were spread. A reader paused for 4 s had not caught up 8 s later before; now it has after
3.6 s, which is 2.1 times real time, or after 3.0 s with skew and 29 frozen (8.7 s in a starved run). Resident memory grew
by 0.75 to 1.2 GiB, against 0.9 to 1.9.

Before the change, all but the sockets' share was serial.

## What is still short

The serial part is 0.45 to 0.6 of a core here, not well under half. A quarter of that is cache misses in the two large tables.
A storm in which half of all payments come twice takes nearly a whole core, so a reader that falls behind in one catches
up slowly. Signatures of lone bundles are still checked on the serial thread, within the validators' budgets. The
benchmark's payments have false signatures, so a bundle that a starved reader checks is counted as missing.

## Wrong guesses

- That the reader which never caught up was short of CPU. It was, but it also waited on itself: see the slow clock.
- That a second vote could be looked for at the review, 250 ms later. A test showed that evidence came late. Looking at
  every stamp instead became the largest cost in a storm. It is now done once a turn.
- That moving work off the thread would be enough to catch up. Requests left only after the view's work, so after a long
  turn they were overdue at once (68 MB/s where 56 were needed), and fetching and counting took turns. And bundles that
  awaited late votes were decoded again, a sixth of the serial work.
