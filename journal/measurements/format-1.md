# Format 1's figures

These were the published figures until format 2. [docs/performance.md](../../docs/performance.md) has today's.

With 150 validators and 120,000 payments a second, **99% of payments were final within 194 ms** over two minutes, counted from when a payment was due to the payer's
verified receipt. With 29 validators frozen it was 233 to 346 ms. The network recovers from an outage at that rate, and confirms 239,000 to 265,000 a second
under any overload that was tried. **When one gateway's host is starved, the 300 ms are missed**, and so are some other aims; see [Where it falls short](#where-it-falls-short).

Every figure was measured, with TLS, fsync, witnesses and every signature check on. Times are in milliseconds unless they say otherwise, and a cell with
several figures gives each run. The reports are in [runs/format-1](runs/format-1). No run had a wrong answer.

**The figures from many machines were measured before [the correctness fixes](#what-the-correctness-fixes-cost), and have not been repeated.** So were those under
[On one machine](#on-one-machine). The "present" version had the slim witness, which kept only some bodies. Witnesses now keep all, as those of the "previous" version did, so
expect that version's bytes: about 725 a payment for a validator and its witness, and not 377.

| Term | Meaning |
|---|---|
| The floor | A program that moves the same bytes to 150 receivers, which fsync and acknowledge, with no cryptography and no witnesses. Its figure is the median of its 16 senders' p99. Ours are over all payments, so the slowest gateway counts in them. |
| Previous version | The code before the present overload control and witness. |
| Baseline | The first complete version. |
| Capacity | The highest rate with no fault at which p99 is under 300 ms. It is taken as 180,000 a second, on the strength of one 10 s run. With a starved gateway even 120,000 once missed. |

The journal's [account of these runs](../gateways/the-path.md) names the commits, and has three earlier sets of runs.

## The machines

| Virtual machines | Cores each | Each runs |
|---|---|---|
| 75, in three groups at round trips of 20, 40 and 80 ms | 8 | Two validators, and the witnesses of two others |
| 16 | 6 | A gateway, and its sixteenth of the wallets |
| 2 and 1 | 4 and 8 | A full reader; an archive |

They have AVX-512 IFMA. Their hosts were shared, and in each run the worst machine lost between a sixth and a half of its time to other tenants. Traffic goes through
tunnels that use the machines' own cores. No work was moved off a slow machine. A † marks a run that the [independent check](../testing/independent-check.md) recorded, whose audits add some load.

## With no fault

The three versions ran in turn, for 25 s each, at 120,000 a second. The floor's p99 was 93 and 92 before them. Its slowest sender's was 173 in the first, and infinite in the second.

| | p50 | p99 | Slowest | Validator, µs a payment | Bytes a payment, validator and witness |
|---|---|---|---|---|---|
| Present | 125, 131, 127 | **305**, 285, 201 | 518, 436, 338 | 12.8, 13.0, 12.9 | 377 |
| Previous | 131, 132, 132 | 226, 233, 246 | 477, 400, 421 | 13.2 | 725 to 727 |
| Baseline | 177, 187, 181 | 502, 459, 496 | 1,091, 945, 901 | 14.6, 14.7, 14.6 | 736 to 738 |

The present version's median is lower than the previous one's, and **its p99 was worse in two runs of three**. The median gateway's p99 was 145 to 157, and the tail
comes from the two or three gateways whose hosts starved them. The worst machine lost half of its time in all of these runs but the last, where it lost 36%.

| Present version | p50 | p99 | Slowest | Payee's p99, at two readers |
|---|---|---|---|---|
| 120,000 a second for two minutes | 128 | 194 | 312 | 167 and 175 |
| 180,000 a second for 10 s (the previous version's p99 was 261, in a run that ended before its readers had converged) | 140 | 246 | 345 | 226 and 242 |
| 240,000 a second for 10 s, twice | 178, 187 | **457, 469** | 611, 572 | 408 and 426; 436 and 444 |
| Every payment from a wallet of its own, over HTTP, for 15 s, twice | 136, 127 | 297, 299 | 617, 656 | 224 and 231; 229 and 239 |
| 150 gateways of uneven sizes, nine or ten to a machine, for 15 s, twice | 226, 184 | **680, 426** | 2,156, 1,216 | 610 and 623; 375 and 387 |

In the two-minute run a validator used 457 MiB, it and its witness moved 409 bytes a payment, and a receipt took 10 kB.

## With 29 validators out

The 29 are the nearest, and the rate is 120,000 a second. The floor's p99 without them was 139.

![Latency in each second, with 29 validators frozen](plots/format-1/frozen-1.svg)

| | p99 | Times the floor | Slowest | Payee's p99, at the slower reader |
|---|---|---|---|---|
| Frozen for 30 s of 60, with 29 other clocks wrong and a gateway killed | 244, 233, 279 | 1.8, 1.7, 2.0 | 558, 408, 770 | 245, 234, 283 |
| The same for 17 s of 25 † | 346 | 2.5 | 558 | 279 |
| Killed | 218 | 1.6 | 682 | 225 |
| Cut off † | 317 | 2.3 | 486 | 266 |
| Restarted on empty and old disks † | 360 | 2.6 | 679 | 274 |
| Hiding their votes from readers, and then forking their logs | 197, 358 † | 1.4, 2.6 | 292, 521 | 442, 455 |
| Frozen, killed or cut off just as the load leaps fivefold, with one busy payer and merchant | 276, 301, 259 | | 364, 528, 450 | 276, 272, 252 |

No payment in these runs took the second that [P4](../../docs/promises.md) allows. The † runs met the hosts at their worst.

## Overload and outages

![Confirmed against offered load](plots/format-1/confirmed-against-offered.svg)

Each point is the receipts of a 10 s run, counted until half a second after its end and divided by ten. That overstates a saturated network's rate by about 3%.
What was still waiting then is left unconfirmed: for the present version, 0.9 and 2.2 million payments at the two highest rates.

![Latency in each second of an outage](plots/format-1/outage.svg)

| At 120,000 a second | New payments take under 1 s | The backlog | Slowest |
|---|---|---|---|
| Half the validators killed for 10 s † | 1 s after their return | Drains at 80,000 a second | 27 s |
| The same, with most payments sent twice, then 180,000 a second for 3 s, and a quarter of the gateways killed | 7 s and 5 s † after the rebound | Drains at 63,000 and 60,000 a second, which is all of the spare capacity | 35 s, 34 s |
| A real power cut of all 75 validator machines † | About 3 s after their programs were started again | | 10 s |

At twice its capacity for 20 s, the network confirmed 239,000 a second. What it admitted took 602 ms at p99 and 816 at most, and what it turned away waited up to 36 s.
Every honest payment in that run and in the table's was confirmed, at payers, readers and the archive. A reader that was paused for 30 s was level again after 14 s, with nothing missed.

## Where it falls short

- **A starved gateway is the tail.** A wallet leaves its gateway only on a refusal or after 600 ms, so a sixteenth of all payments are as slow as the worst host makes them.
- **In these runs of a rebound, new payments took over a second,** although every validator was back. They were made before first attempts had a window of their own, and have not been repeated at this size.
- **Stand-alone wallets do not recover from the outage and rebound,** in which the lab pursues most payments twice, each to its own receipt. At a quarter of the size, a quarter of the payments had
  none 40 s after the load. The full-size report is of [a lighter load](../overload/stand-alone-collapse.md), with one extra copy of each. Then all 4.1 million were confirmed, the slowest after 57 s,
  and new payments were slow until the load ended. Even before the outage, that run's p99 was 1.0 to 1.5 s. Plan for more gateways than these.
- **150 gateways** miss the 300 ms, and a few payments miss the second. Each bundle costs its gateway 300 messages, and nine gateways share one machine's network.
- **Twice the peak** is confirmed in full, but not within 300 ms. The busiest machines are then nearly 90% busy.
- **While 29 liars hide their votes,** payees wait 100 to 250 ms longer than payers.
- **The first run on new machines,** of 4 s, had a p99 of 467 ms, and 15 payments took over a second.
- **A receipt** took up to 14 kB, except for stand-alone wallets after the outage, where the largest took 30 kB.

## On one machine

These are from a 32-core machine without IFMA, on which a signature costs about three times as much. [The full results](../measurements/one-machine-0.1.md) include
loads that overwhelm it.

| p99 | An earlier build of the present version | Previous |
|---|---|---|
| 11 validators, 20,000 a second | 58, 58, 56 | 49, 48, 49 |
| 150 validators, 1,000 a second | 102, 87, 83 | 181, 88, 86 |

### Outages, on a 32-core machine with IFMA

Of four validators at 120,000 payments a second, one was killed once it held 14.5 million accounts, missed 72 million payments, and was started with its log out of the page cache.
It **voted after 3.1 s**, against a target of 10. The validators' peak memory averaged **709 MiB**, against 1.5 GiB. All 101 million payments were confirmed, the slowest in 260 ms. This is one run.

With six of 11 validators killed from second 4 to 12, at 80,000 a second, new payments took under a second again from second 14 and from second 13, in two runs. The previous version still took 2.6 s at second 34.
But the backlog waited up to 35 s, against 11. In a third run, which shared the machine with a compiler, new payments were slow to the end.

### Against FastPay

This is one run of each on a 24-core machine, at its highest rate, with the previous version of Tallyline. FastPay's reference code has no disk or TLS, and older signature code.

| Validators | FastPay, payments a second | Tallyline, overloaded (p99 of 1.2 to 3 s) | Tallyline, with p99 under 300 ms |
|---|---|---|---|
| 6 | 8,290 | 197,664 | About 139,000 |
| 20 | 1,328 | 70,985 | About 50,000 |
| 150 | 45 | 7,840 | About 3,900, in one run of two |

## What the correctness fixes cost

`aeb8a07` (before) and `8e51adc` (after) ran in turn, three times each, as release builds on a quiet 32-core machine without IFMA. [Later fixes](#what-the-later-fixes-cost) are not in these figures.
At a fixed rate the cost is in bytes: **a validator and its witness move 60% more**. Under overload about 4% fewer payments are confirmed.

| | Before | After |
|---|---|---|
| **11 validators, 20,000 a second for 20 s**, all confirmed | | |
| p50 | 37, 37, 36 | 37, 35, 37 |
| p99 | 58, 59, 57 | 59, 57, **74** |
| Slowest | 76, 85, 78 | 74, 80, **172** |
| Payee's p99 | 67, 67, 65 | 67, 65, **83** |
| The archive is level, after the last receipt | 116, 112, 113 | 115, 114, 13 |
| Validator, µs a payment | 51.5, 49.0, 48.9 | 51.2, 47.9, 49.3 |
| Witness, µs a payment | 2.8, 2.5, 2.5 | 3.2, 2.9, 3.0 |
| Archive, µs a payment | 13.2, 12.3, 12.1 | 14.2, 12.5, 13.3 |
| Bytes a payment over TCP: validator, witness, archive | 415, 120, 245 | **575, 280**, 245 |
| Bytes a payment to disk: validator, witness, archive | 377, 150, 244 | 311, **310**, 244 |
| **11 validators, 240,000 a second offered** | | |
| Confirmed a second, in seconds 2 to 7 | 62,052, 60,067, 62,352 | 58,406, 60,074, 59,833 |
| **A devnet, 20 payments one after another** | | |
| `tallyline pay`, from start to exit: median | 53, 56, 54 | 59, 51, 60 |
| The same, slowest | 58, 74, 70 | 82, 63, 76 |
| From its start to the credit at the payee's bank: median | 78, 89, 91 | 77, 73, 96 |
| The same, slowest | 106, 124, 124 | 110, 94, 132 |
| **After an outage** | | |
| `overload/outage-rebound`: slowest new payment, twice a run | 5,542 and 5,749; 6,437 and 5,755; 5,777 and 5,874 | 961 and **1,087**; its control failed; **1,024** and 971 |
| `promises/rebound` at 9,000 a second: slowest new payment | 10,045, 10,053, 9,749 | **11,881, 1,235, 1,170** |
| `overload/courier-timers-starve` on 24 cores: thousands still waiting after 14 s, of about 188 | 160, 155, 149 | **145, 129, 147** |
| `promises/lost-votes`: payments with no receipt, of 120,000 | 722, 646, 654 | 0, 0, 0 |

The bytes were the same in each run, to within one. Under overload the load generator shares the cores, and was itself 11 to 20 s late at p99.
The first three scripts **still fail**, in every run that could be judged. Two of them assume IFMA, so `rebound` ran at a lower rate, and `courier-timers-starve`
at its own 24,000 a second but on 24 cores instead of ten.

In a checkout of each commit, with the later one's `reproductions/` in both:

```sh
cargo build --release --workspace && export PATH="$PWD/target/release:$PATH"
tallyline-lab run --validators 11 --rate 20000 --seconds 20 --json
tallyline-lab run --validators 11 --rate 240000 --seconds 8 --archives 0 --readers 0 --no-check --patience-s 0 --json
RATE=9000 reproductions/run overload/outage-rebound promises/rebound promises/lost-votes
sed 's/\[:10\]/[:24]/; s/2400 \* len/1000 * len/' reproductions/overload/courier-timers-starve.py > reproductions/overload/wider.py
python3 reproductions/overload/wider.py
tallyline devnet --dir net &    # and once it is ready:
time tallyline pay --dir net --from alice --to bob --amount 100 --reference r1
```

The overloaded rate is the mean of the report's `completed`. Bytes are the growth of each process's counts in `ss -tinp` and of `write_bytes` in `/proc/PID/io` during the load.
A credit is seen by asking the bank for `GET /v1/accounts/{account}` every 5 ms.

### In availability

None of these was timed. [journal/bugs](../bugs) has every cost beside its bug.

- **A validator** that has lost its disk votes only once it has copied its whole log: about a quarter of an hour at the peak, by arithmetic. With two archives and one down, payments wait once the validators' disks are full.
- **Strangers** get about 900 payments a second straight into a validator's log, where they got 20,000.
- **A bank** needs a quorum to start and to take an order, and pays back one payment a round trip. After the loss of both disks, pay-backs wait for its operator. Adding a bank takes two rounds of signatures.
- **A wallet** cannot queue payments offline, and a refused payment holds up later bills until it is cancelled.
  A wallet that has learnt of its bank's suspension needs an archive to learn of its end. A restore needs a quorum and the bank, and the balance then waits for the bank.
- **A till** needs its bank for its first request, and an archive to expire a request. It does not start without its mirror, if it has one.
- **An archive** syncs before it answers about a new payment. After a start it answers 503 for a double spend that a missing node could decide. An archive that is down holds up the skipping of lost history. So does a validator that is down and not named as gone, if what is lost is a bundle. For each such bundle it reads once more the records that the validators retain and it has not taken.
- **A reader** keeps 25 bytes of disk for each decided payment, or 260 GB a day at the peak. `follow` with no `--from` reads the whole history first.
- **A courier's** backlog drains at only 512 payments a round trip on a path of over 300 ms. At the start of an overload, a gateway's queue reaches 700 ms and not 350.

### In formats

There is no migration.

- **On the wire:** the witness's link, two new messages for archives (`FirstHeld`, `Imported`), and shorter limits on lists. The archive's API has one new route, and the bank's two new orders. A request's reference has a random part.
- **On disk:** the validator's entries, the names and checksums of some logs' files, the archive's journal and index, the bank's journal and books, the till's files, and the SDK's journal.
- **In audits:** cuts have `holes`, which changes every digest and statement's hash. Exports, listings and `books/index` have new parts, and `follow` has one more kind of line.
- **In configuration:** `witnessed_body_kib` is gone, a bank needs a mirror on another disk or `one_disk`, and members' parts can no longer be concatenated.

## What the later fixes cost

`81a1c17` (before) and `add81d4` (after) ran in the same way, on the same kind of machine. At a fixed rate the median and the bytes are unchanged, and one run had a worse tail.
Under overload the median run confirmed 4% fewer payments, which is well within the spread of the runs before.

| | Before | After |
|---|---|---|
| **11 validators, 20,000 a second for 20 s**, all confirmed | | |
| p50 | 38, 38, 38 | 37, 35, 38 |
| p99 | 61, 59, 60 | 58, **72**, 60 |
| Slowest | 80, 74, 79 | 73, **115**, 81 |
| Payee's p99 | 69, 68, 69 | 66, **81**, 68 |
| Validator, µs a payment | 52.4, 51.9, 52.2 | 52.4, 52.8, 52.8 |
| Bytes a payment over TCP: validator, witness, archive | 575, 280, 245 | 575, 280, 246 |
| **11 validators, 240,000 a second offered** | | |
| Confirmed a second, in seconds 2 to 7 | 49,568, 64,140, 54,972 | 56,078, 52,702, 50,355 |
| **A devnet, one Rust wallet paying 50 bills at once**, five times a run | | |
| Until the last receipt: median | 27, 26, 27 | 24, 23, 25 |
| The same, slowest | 30, 29, 30 | 26, 26, 28 |
| **Under faults** | | |
| `promises/hidden-votes`: slowest confirmation at a reader | 2,167, 2,407, 2,625 | 372, 311, 294 |
| `overload/splitting-gateway`: slowest payment | 2,034, 2,033, 2,032 | 624, 626, 628 |
| `overload/two-hung-gateways`: slowest payment | 1,236, 1,235, 1,239 | 809, 809, 808 |
| `overload/courier-timers-starve` at `RATE=6500`: still waiting after 14 s, of about 51,000 | 466, 311, 318 | 401, 474, 376 |
| The same: the second of the backlog's last receipt | 19, 20, 18 | **22, 21, 20** |

The first three scripts failed in every run before, and passed in every run after. The fourth passed in all six, so at that rate it does not tell the two apart.
The bytes were the same in each run, to within one. The overloaded load generator was 11 to 18 s late at p99. A devnet has no distance, so it hides the extra round trip of a batch of bills.

The lab's commands are those above. The scripts are the later commit's, with `PROGRAMS` naming each build, and with one line added to the judge to print a reader's slowest time.
The two scripts about gateways ran side by side, on ten cores each. The bills were paid by [the example wallet](../../crates/wallet/examples/wallet.rs), changed to pay one bill and then await 50 calls of `pay` together.

### More costs in availability

None of these was timed.

- **A wallet** takes two round trips for a batch of bills, and a steady stream of bills takes up to four round trips where it took one. Pay-backs and refunds go one to a round trip.
  `pay` exits up to two round trips to the archives later, or up to half a second if one hangs. After a cancel, the SDK's `balance` waits for the bank.
- **A till** needs an archive for every expiry, which comes a second later. Every request ends by a keep, which is a second payment and a second round trip, and needs the shop's wallet. One account ends one request to a round trip. A frozen archive delays by 3 s each answer that needs the archives.
- **A bank** that starts while an archive is down or behind shows a horizon until that one is back. So it does if an archive has yet to read some validator's log since its own start, until that archive reaches that validator. That stops no payment.
  Its accounts and holes have a quota.
- **A validator** that starts together with its witness stays down while most archives in its reach hang. If its two disks held rival drafts, it signs neither again.
  For that, the record of drafts became a set, and `amendment sign` opens its link to the witness with a message of its own.
  It opens a link to its witness every 5 s to compare the two records, and signs no amendment while neither is whole. Signing takes one more round trip to the witness.
  Both reread the amendments in effect as often. A validator on a new disk signs its first amendment only once it has begun to copy its log.
- **An archive** that starts while a validator and another archive are both away answers 503 for ids that it has not seen.
- **A gateway** may get a third copy of a payment at 775 ms. Clients who share a block of addresses share its connections. If every gateway dies, Rust wallets show their addresses to all validators.

### More changes of format

- **On the wire:** `GetPlaces` and `Places`, the refusal `over_quota`, one more flag on the witness's link, and one fewer in `Imported`. A bank has `GET /v1/recovery`, and `complete` needs the restore's number. An archive's `unknown_payment` can have `unheard`.
- **In references:** a cancel's can mark a keep (`0xfd`).
- **Between a validator and its witness,** and in `amendments/signed`: the drafts have a flag for a lost record, and the witness can answer them with an error. A file in an older format counts as damaged.
- **On disk:** the keys in a validator's log, the bank's books, and the archive's journal and tallies.
- **In configuration:** `ranges_a_bank` is new.

## What the last fixes cost

`2fd76a4` (before) and `ecccf1f` (after) ran in the same way. **A till's answer takes about 45 ms longer on a devnet**, since every request now ends by a keep. Over a real distance it takes a round trip more.
The other medians moved by less than 6%. The fixes since then [cost no speed that showed](#and-the-fixes-after-those), and the lists below include their other costs.

| | Before | After |
|---|---|---|
| **11 validators, 20,000 a second for 20 s**, all confirmed | | |
| p50 | 37, 37, 37 | 37, 37, 37 |
| p99 | 59, 57, 58 | 58, 58, 60 |
| Slowest | 83, 76, 82 | 78, 74, 81 |
| Payee's p99 | 67, 65, 66 | 68, 66, 68 |
| Validator, µs a payment | 51.9, 49.7, 50.7 | 52.0, 51.3, 52.4 |
| Archive, µs a payment | 14.6, 12.8, 13.0 | 13.6, 13.4, 13.8 |
| **11 validators, 240,000 a second offered** | | |
| Confirmed a second, in seconds 2 to 7 | 51,068, 56,555, 55,765 | 57,208, 58,718, 57,074 |
| **A devnet, 20 sales one after another**: medians | | |
| `request`, to open one | 16, 15, 14 | **21, 19, 20** |
| `pay --request` | 62, 61, 61 | 62, 60, 61 |
| `request --wait`, until it says `paid` | 19, 17, 16 | **64, 62, 63** |

Another three pairs, with `2e89726` as the later commit, gave much the same, but under overload 56,057, 55,292 and 58,802 before, and 56,612, 55,775 and **52,623** after.
A bank's extra read and row for each credit, and a wallet's batches, were not measured.

In availability:

- **A till** ends no request without its wallet and a quorum. A request stays open while a payment of its payee and amount is pending. A pay-back to another bank needs an archive's list of amendments.
- **An archive** that starts while another is away answers 503 for its lists of evidence and amendments. If every archive in reach does, `amendment fetch` fails.
- **A link** that is silent for half a second costs its peer one bare connection. If that is lost too, the link is replaced once the path is back.
- **A reader** whose answers have all been queued turns from a hung source later, after twice that queueing.
  In a backlog it holds the bodies of 2.5 s of log ahead of their votes, not 0.5 s, unless it is short of memory. The limit of 2,048 stamps for each log is the same.
- **A witness** is not ready after its validator connects, for as long as an amendment is on only one of their disks.
- **A validator or witness** that starts without a file of its log is not ready while it copies that file, at up to 16 MiB a second, and other repairs wait. It votes meanwhile. Every start reads the end of each file, and their link has one more message, `Lacks`.
- **An archive** is not ready once no sync has finished for 20 s. One with damage that it cannot mend holds up pruning from there, if a validator still has that part, until it is salvaged.
- **A refund** of an amount that has been refunded already needs its number.
- **A till's pay-back** waits while two or more archives, and all that answer, find its clock over 30 s fast. For a payment that is over 30 s old it asks them first, which takes up to 3 s if they hang.
- **A till gives way** to a command that waits for its wallet. It begins no work with the wallet meanwhile, and drops what has run for 5 s, to repeat it later.
- **A gateway** is not ready while no quorum answers it. Its `no_quorum` can come a second later. After a stall, copies may wait a round trip longer for room.
- **A gateway** counts a payment that another client has queued against each sender's share of the queue, so one whose share is full is told `busy` where it could join. It keeps about 60 bytes more for each waiting payment.
- **A validator** checks a short queue in batches of 600 payments, not 2,000, which are a little dearer for each. Any loss of capacity was [within the spread of the runs](../bugs/Z2-new-payments-after-an-outage.md).
- **An archive** turns ready only once it has itself reached a quorum of the validators, five of six, and has reviewed every open bundle, and no sooner than 3 s after its start if a validator is down. A validator that it has not reached since its start counts as down, even if another archive gives that log. It serves no HTTP while it mends an entry that its writer needs.

In formats:

- **In the rules:** a cancel may take one point above its limit. A batch is led by its first bill, with a salted signature. A request's reference is made from the key, amount and label. `overlaps` says to retry.
- **On the wire:** two more lists in `Imported`, the bank's route `releases` and its `paid_back_until`, and an archive's cursors and its search by reference.
- **On disk:** the archive's journal and index, the bank's books and journal, and the files of wallets and tills in both languages.
- **In the SDK's journals:** the first line names the network, the account, and whether it is a wallet's or a till's.
- **In commands:** `request settle` and a request's state `undecided` are gone. A payment can be `doubtful`.

### And the fixes after those

`4b2e675` (before) and `f033ed5` (after) ran in the same way, but for 12 s at the fixed rate. The later change to a relay's queue was not measured.

| | Before | After |
|---|---|---|
| **11 validators, 20,000 a second**, all confirmed | | |
| p50 | 38, 38, 36 | 37, 37, 36 |
| p99 | 61, 60, 57 | 57, 56, 56 |
| Slowest | 82, 78, 71 | 72, 75, 77 |
| Payee's p99, at the slower of two readers | 70, 67, 65 | 67, 64, 64 |
| Validator, µs a payment | 53.8, 53.0, 49.8 | 51.8, 50.3, 48.6 |
| Archive, µs a payment | 15.0, 13.8, 12.6 | 13.8, 13.5, 12.5 |
| **11 validators, 240,000 a second offered for 8 s** | | |
| Confirmed when the run ended | cut off, 1,133,509, 1,109,189 | cut off, 1,141,770, cut off |

Each pair of loads was given 60 s and took about 58, so three of the six overloaded runs were cut off with no report. That row shows little.

Later fixes have these costs. Speed was not measured after them.

- **A reader or an archive** makes one bare connection to a validator whose log falls silent, and five a second while it is out of reach.
- **A gateway** that is behind takes submissions in smaller pieces. A crowd that sends the same payments then gets more receipts and fewer refusals, which costs twice the processor time.
- **An archive** is asked for a body after one validator has been late with it, and not three, by a reader that is in a backlog.
- **A validator or witness** keeps one more empty file, `*.start`, and syncs once more for each file that it prunes. It stops if an open file is removed. Any node stops if it finds its folder replaced.
- **Any node** waits up to 10 s for a descriptor. After a lost link, the copying of a lost file resumes up to 10 s later. An audit asks a source that hangs up once more.
- **A wallet** waits for the fate of a payment that it is cancelling before it refuses that bill with another amount. The SDK's `balance` waits for any pending cancel or keep, and so for a quorum.
- **The SDK** tells the archives the id of a prepared payment that is in a bill's way. `Courier.repeat` takes a gateway.
- **`wallet accept`** waits for an archive, for `--timeout-s` at most, also when another process has the till.

## Repeating it

Build with `cargo build --profile dist --workspace --bins`, and copy both programs and `bench/` to every machine. Set their clocks, install
[deploy/sysctl](../../deploy/sysctl), and write a layout as [bench/layout.py](../../bench/layout.py) describes, with every weight 1. Then, on each:

```sh
bench/machines.py --host $(hostname) --layout layout.json --programs target/dist --work /data/run --out results \
    reference frozen killed cut disks hiding-liars outage,patience_s=25 rebound,patience_s=30 overload,capacity=180000 uneven-gateways wallets
```

The first reader's machine gets a `report.json` for each run, whose `scenario` has its exact settings. `bench/plots.py` draws those in `runs/format-1`.
