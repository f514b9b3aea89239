# New payments are late just after an outage (KT5, KT6, KT20, KF16 and KF17)

*[Holding](../overload/holding.md) replaces the retry rule that these attempts patched.*

Status: open for stand-alone wallets, and worse than at `5de9e3f4`. Open after a long outage.

**Found by** the check before the release (a model). Its scripts chose their own load. They now have the one at which they failed, and the runs below lowered it with `$RATE`.

These runs had six cores of their own, on a machine whose other cores were overloaded. The six confirm 15,000 payments a second over links, and 8,000 over HTTP.

| Run | Payments a second | Result |
|---|---|---|
| `overload/outage-rebound` | 5,000 | It passed three times in a row, with 539 to 755 ms. The run before those gave no verdict, and its message was not kept. At 7,500 the control failed, so the miss at 26,000 could not be tried. |
| `overload/courier-timers-starve` | 2,500 | It passed once, with 204 of 18,843 left. At 4,000 the control failed. Nothing shows that this load would find the old bug. |
| `overload/stand-alone-rebound` | 4,000 | **22 s**, at `3a10d131` |
| `heavy/long-outage` | 1,000 | While the backlog drained, **258 payments were late**, and so were four runs of `pay`, one by a second. The cause was not found. |

## Stand-alone wallets

Since [payers turn from a gateway that has no quorum](R2-H1-cut-off-gateway-stops-payments.md), a true outage sends their copies to the archives as well. In this rig the archive shares the gateways' two cores, and takes about half of them.
Each figure is one run at 1,500 a second.

| | Slowest new payment, ms |
|---|---|
| `5de9e3f4` | 704 |
| `3a10d131`, and a later commit | 4,528 and 11,734 |
| No copy goes to an archive | 777 |
| The archive has other cores | 869 |
| The wallets have other cores | 8,195 |
| No backlog goes to an archive | 14,663 |
| No archive gets two copies in the first second | 12,185 |
| A refused request does not search its address's places for an idle one | 9,093 |

The last change was in every run from the third row on. None was kept. Leaving the archives out would bring back the worse bug, in which payments stop for good.

## Three causes that were removed

They were found with each thread's CPU time and a trace of each late payment's copies, on ten cores.

1. **A relay that had no quorum said that it had one.** Validators fall silent with no event, and the count of those that answer was renewed only by keepalives, which an archive's relay does not send.
   So the archive took each `no_quorum` for a payment that validators had forgotten, and asked itself for the proof. A gateway's count could be a second old, both ways.
   The count is now renewed before each reply. The test is `a_relay_that_has_refused_a_payment_for_want_of_a_quorum…`.
2. **A lone archive got each payment at 600 ms and again at 700.** The last hedge now goes only to archives that have had none, in Rust and in the SDK.
   The tests are `every_archive_is_asked_within_the_second` and "copies go to the archives as well…".
3. **The lab marked a copy before it waited for a socket.** So copies that were seconds old reached the archive as new payments, which no real wallet's do. This was the load generator's fault, and it has no test of its own.

The table has the slowest new payment in ms, with one run for each figure. The machine's other cores were busy, and more so in some runs than in others.

| Payments a second | 1,500 | 2,500 | 4,000 |
|---|---|---|---|
| `5de9e3f4` | | 632 | 689, and 1,869 with other work on its cores |
| Before | 667 | 852 | 8,634 and 8,890 |
| Without the first cause | | | 1,831 and 14,609 |
| Without all three | 554 | 545 | **1,610**, **1,051** and 911 |
| The same, and with no quorum a gateway refuses retries before its relay, and an archive everything | | 892 | 5,687 |

The last row showed no gain, and was not kept. Nor was giving the lab's copies for archives the sockets of new payments, for which those then waited 400 to 800 ms.
Figures of many seconds are partly the lab's: a payment that misses its second queues for a socket behind the whole backlog.

## What stays open

`overload/outage-rebound` then passed three times in a row, with 282 to 316 ms. `heavy/long-outage` was not run again.
`overload/stand-alone-rebound` still missed in two runs of three at its 4,000 a second, which `5de9e3f4` can carry. Each copy of the backlog still goes to an archive as well as to a gateway.
That takes 0.4 to 0.6 of the three cores that they share, against 0.1 to 0.2 before, and those are full in the second after the return.

**Next to try:** an archive's own `no_quorum` shows that the outage is real, so a wallet could then leave the archives out of some later copies. That needs a bound, since an archive can lie or be cut off too.

## A lead for the gateway

A second attempt held an old payment's copy for an archive back until its gateway had failed it, or had kept it for some time. None of it was kept.
The table has the slowest new payment in ms, on ten cores, with one run for each figure. The machine's other cores were busy, most of all in the runs at 5,517.

| Payments a second | 4,000 | 5,517 |
|---|---|---|
| `5de9e3f4` | 547 and 480 | 663, 1,128, 757, 1,154 and 692 |
| No change | 1,097 and 1,011 | 801, 1,032, 10,972 and 7,643 |
| A lead of 500 ms | | 7,428 and 1,690 |
| A lead of 2.2 s, and no copy after `busy` | 679 and 591 | 1,985 |
| The same, and the lab has 1,500 more sockets for first-second copies to archives | 1,371 and 956 | 7,674 |
| A lead of 2.2 s once an archive has been tried, and `busy` is not believed twice running | 1,005, 703 and 1,022 | 1,594 |

The fourth row passes at 4,000, but lets lying gateways keep an old payment from the archives for good. The last is its safe form, and showed no clear gain.
Every row from the third on also had the [trial for Z3](R2-Z3-a-pause-beside-a-slow-validator.md). Five runs in which payments never ended are left out: see [the lab's race](R2-lab-hosts-shared-a-draft.md).

Copies to archives may not be the whole cause. With nearly none, a run at 5,517 under a profiler still took 5,670 ms. Two leads are left:

- The gateways refuse up to 40,000 copies a second in the outage, so their cores are nearly full before it ends. In the next second the archives take about half of those cores, against a third at `5de9e3f4`.
- By reading, the lab queues a payment's three first-second copies for the archives behind the backlog, so many arrive after the return. A real wallet's do not.

The code of the last attempt, and of Z3's, is [a patch](R2-KT6-Z3-failed-attempts.patch) against `7384b8c1`.

## Where the late payments wait

A third attempt traced every copy and profiled the nodes. It found no fix. It had eight cores, on a machine with a load average of 35 to 124.
At 4,000 a second the unchanged code took 851, 866, 1,008, 1,273, 1,388 and 8,490 ms, and `5de9e3f4` took 557 and 1,965. Some of those runs were profiled, and the earliest may have shared their cores.
In one run each, the new nodes with the old lab took 755 ms, and the old nodes with the new lab 686. So mixing the programs blamed neither alone.

- **They wait mostly for a gateway's HTTP threads,** in the first second after the return. Validators answered new bundles within about 200 ms. A finished reply then waited up to 400 ms for those threads.
- **The rig's three archives take those threads' cores.** In the first half second the gateways got 1.2 to 1.3 cores and the archives 1.3 to 1.6. At `5de9e3f4` they got 1.5 to 1.9, and 0.7 to 0.9.
  In 2.5 s the archives' HTTP threads had 778 samples, against 12. Most of their answers were refusals.
- **The lab moves that work to after the return.** A payment of the outage owes each archive a copy in its first second. Those queue for the backlog's sockets, and leave seconds late.
  By reading, a payment that misses its second queues behind them, which would explain the figures of many seconds.

| Trial at 4,500 a second. In all but the first, a refused request searches no places. | Slowest new payment, ms |
|---|---|
| `5de9e3f4` | 787 |
| Nothing else | 4,553 and 1,219 |
| Archives park four times as many | 1,398, and the backlog did not drain in time |
| A: with no quorum, a gateway refuses retries before its relay | 549, 1,064 and 907 |
| B: A, Tokio's shared queue gets every second turn, and the probe of the lag passes both queues | 941 and 709 |
| B, and wallets spare the archives after a refusal | One had no receipt when the shortened run ended |
| C: A, and an archive with no quorum refuses everything at once | 4,407 |
| C, and the lab sends first-second copies to archives on time | 1,247 |
| C, and the backlog spares archives for 8 s after a refusal | 1,236 |
| C with both, and archives bound their first attempts | 906 and 1,356 |
| C, that bound, and gateways refuse the backlog at once too, with or without sparing | 795 to 1,699 in six runs |

The noise is as large as any gain. `heavy/long-outage` was not run.

[The patch that makes refusals cheaper](R2-KT6-cheaper-refusals.patch) is not applied, and its tests have not been run.
