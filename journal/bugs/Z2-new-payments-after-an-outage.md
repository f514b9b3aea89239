# Z2. New payments took 6 s after an outage

Status: partly fixed. Its script missed the second again in [the check before the release](../testing/release-check.md#findings).

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With every validator back and a quarter of the capacity spare, new payments took 6 s, and at the peak up to 19.

**Cause.** There were four. After a stall the window was only what the path had been offered before it, and the held bundles filled that, so new
payments were shed and then sank into the backlog. A dead gateway's new payments were sent again as retries, among the outage's. Copies were slipped
into bundles while the stall's queue was still draining. And a courier sent its whole backlog at once, so that new payments queued behind it in the
courier itself.

**Fix.** First attempts have their own window, as in [Z1](Z1-slow-quorum.md), with no limit for 700 ms after a stall. No copies top up a bundle until that
queue has drained. A first copy that is lost with its connection is replaced by a first attempt, in the courier, the SDK, the lab and the black box. The
courier paces its backlog ([Z7](Z7-courier-backlog.md)). A gateway dials a validator that is down at least every 250 ms, not 500, so that it is back
before the door's patience ends.

**Tests.** `sim: a_rebound_within_capacity_costs_no_new_payment_its_second`; `wallet: a_payment_whose_copy_was_lost_never_joins_the_backlog`; the SDK's
"calls a copy a first attempt until some gateway has refused one". The first fails on the old relay. The others have not been run without the fix.

At first the scripts could not be judged, since the machine lost up to 45% of its time to others, and their controls with no fault mostly failed. On drafts of the fix,
`overload/outage-rebound` gave 949 and 1,015 ms, where it had given 6 s. A copy of `promises/rebound` with no control, at 10,000 to 14,000 a second, passed once
in seven runs, with 974 ms. The others gave 1.3 to 19 s, and every one of the seven would have failed its control. With 150 simulated validators, on a draft, the slowest new payment after `outage`
took 701 ms.

Later, the old and the new code [ran in turn on a quiet machine](../measurements/format-1.md#what-the-correctness-fixes-cost) without IFMA, three times each. `overload/outage-rebound` went from
5.5 to 6.4 s to 961 and 1,087 ms, and 1,024 and 971 ms. In the other run its control failed, at 568 ms. `promises/rebound`, at 9,000 a second, went from 10.0, 10.1 and 9.7 s, with five to seven
late seconds, to 11.9, 1.2 and 1.2 s, with three, one and one. Its controls passed, but that of the 11.9 s only just, with a p99 of 293 ms.

**Two more causes,** found by tracing payments in the simulator. In neither did the late payments wait behind the backlog at first.

- *A validator that had woken was passed over for one that was still frozen.* Its pace counted the whole outage as work, so its forecast was worse than the sleeper's silence. Bundles went to the
  sleeper, and to the needed validator only when they were overdue, 350 ms later. Now one that has been silent for 2 s ranks last. This needs a validator that stays out, so it does not explain `overload/outage-rebound`.
- *After a restart, the door stayed shut until the gateway's first receipt.* That takes the dial, the handshake, a round trip and the queue of held bundles, which together can exceed the door's 325 ms. A payment that was made after
  the return was then shed, and as a copy it found no room for seconds. Now first attempts may leave for 350 ms from when a quorum is linked again. That happens once in a silence, since a liar can reconnect at will.

`sim: validators_that_wake_are_preferred_to_one_that_sleeps_on` and `new_payments_are_not_shed_while_restarted_validators_work_through_what_the_outage_held` both fail on the relay as it was.
The table has the slowest new payment in ms, before and after, in their load with one seed. The validators' round trips are 20 to 80 ms plus the distance, and the load is the rebound's share of their capacity.

| Three of six are | A fourth stays frozen | Distance | Load | Before | After |
|---|---|---|---|---|---|
| frozen | yes | 50 | 75% | 944 | 685 |
| frozen | yes | 50 | 90% | 1,170 | 824 |
| frozen | yes | 130 | 75% | 1,010 | 728 |
| frozen | yes | 130 | 90% | 1,195 | 887 |
| frozen | no | 130 | 75% | 690 | 700 |
| frozen | no | 130 | 90% | 800 | 840 |
| killed | yes | 50 | 75% | 5,339 | 864 |
| killed | yes | 130 | 75% | not run | 5,894 |
| killed | yes | 130 | 90% | 7,534 | 1,044 |
| killed | no | 50 | 75% | 652 | 688 |
| killed | no | 130 | 75% | 6,123 | 880 |
| killed | no | 130 | 90% | not run | 1,174 |

**Three more causes,** all when validators were killed, and found in the same way.

- *Restarted validators were sent all that the outage had held, ahead of any new payment.* That was more work than all that waited at the door. Now a bundle that is over 2 s old is *stale*. Four of those may always be
  under way to a validator, and more only while its link has room.
- *A gateway could take 250 ms to notice that a validator was back,* and the door holds a payment for only 325. While it has too few links for a quorum, it now dials every 30 ms where nothing listens. The simulator's dialling follows that rule too.
- *A dead gateway's payments went mostly to its neighbour.* Validators that are short of time give each gateway the same share, so that one fell behind. A courier now spreads them evenly, both those that were lost and new ones.

The table has the slowest new payment in ms for seeds 1 to 4, with three of six killed and a fourth frozen.

| Distance | Load | Before | With the last two fixes | With all three |
|---|---|---|---|---|
| 50 | 75% | 756, 772, 787, 821 | 736, 741, 805, 837 | 587, 593, 590, 597 |
| 50 | 90% | 1,219, 1,069, 872, 904 | 1,002, 1,022, 1,007, 1,076 | 722, 722, 694, 766 |
| 130 | 75% | 5,692, 4,550, 1,027, 963 | 914, 1,055, 1,050, 1,078 | 689, 691, 689, 713 |
| 130 | 90% | 9,464, 6,760, 1,096, 8,618 | 8,286, 1,053, 1,193, 1,181 | 835, 897, 813, 811 |

`sim: nor_do_they_wait_behind_it_when_the_validators_are_far_and_nearly_full` is the last row's first two seeds. `wallet: a_dead_gateway_s_payments_are_spread_over_the_others` and
`relay: only_a_gateway_with_no_quorum_hurries_to_dial_where_nothing_listens` cover the other two rules. Letting first attempts wait 575 ms while links are missing was tried first, and made
most of these runs slower, since the queue at the return was longer.

**The last three causes** were found by tracing one payment in 32 through the real processes.

- *One of a validator's threads took most of its queue.* A batch of 2,000 has one thread, and took some 400 ms on shared cores, so the oldest bundles were answered last. A batch is now 600, or an eighth of the queue, up to 2,000.
- *Copies took the room at the return.* On a short path the window's limit is a guess from bursts, far above what is in use. In `promises/rebound`, up to a third of what was bundled in 200 ms just after the return was the outage's.
  After a long stall, the limit now starts again from the load at which the stall began.
- *A first attempt that joined a waiting copy was shed with it,* after the copy's 125 ms. That happened to a scout whose own gateway died, and it took 1,500 ms. It now takes a place among the first attempts.

`validator: no_thread_takes_most_of_a_queue_but_a_long_one_goes_in_the_cheapest_batches`, `relay: copies_find_no_room_behind_what_a_stall_has_held` and `a_first_attempt_is_not_shed_with_the_copy_that_it_has_joined`
each fail without their fix. The table has the slowest new payment in ms, on ten cores of a machine without IFMA, beside two other runs. One build had switches for the fixes. The second column is from a copy of the script, whose
controls had a p99 of 82 to 224 ms. It judges from the first whole second after the return, which began 0.1 to 0.3 s after it.

| | The fault of `overload/outage-rebound`, at 8,379 a second, traced | `promises/rebound` at 7,000 a second |
|---|---|---|
| Before | 829, **1,500**, 863, 807 | |
| Only the third fix | | **1,085**, 800, 860 |
| Smaller batches (and the third fix, in the second column) | 649, 768 | **1,130**, **1,044**, 803 |
| All three | | 579, 520, 606, 677 |
| *Not kept:* an overtaken bundle is sent again only after a second | 897, 894 | |
| The same, with smaller batches | 693, 736, 708, 612 | |
| The same, with batches of 300 | 650, 643 | |

With all three, `overload/outage-rebound` itself passed three times of three, with 559 and 542, 733 and 597, and 619 and 526 ms. It found capacities of 13,600 to 15,000 a second.
In turn, those cores confirmed 14,154, 16,231, 15,304 and 17,938 a second with the smaller batches, and 12,565, 17,628, 15,325 and 14,496 without. An earlier set gave 16,217, 13,292 and 14,474 with them, and 16,758 and 15,278 without.

**Cost.** The retry rule has one more case. No format changed. Up to 325 ms of the outage's last payments are now sent, not shed, ahead of the new ones. After a restart, the payments of the outage's first 350 ms
drain in the spare room, like the rest of its backlog. During an outage, each gateway asks each dead validator's machine for a connection 33 times a second.
Small batches are a little dearer for each payment, and after a stall copies may wait a round trip longer.

**What remains.** Validators that were frozen still wake to the held bundles, which are in their sockets already. A machine that was switched off refuses no connection, so its link comes up only when the attempt in progress gets through.
A first attempt that is shed while there is no quorum comes back as a `Retry`, for which there is no room while the stall's queue drains.

The simulator's `outage-rebound`, with 20 validators and 4 gateways at 1:16, still misses by far. The three gateways that are left run at 80 to 97% of their cores, and new payments are shed.
`sim: nor_when_the_gateways_are_nearly_full_and_most_of_the_rebound_is_sent_twice` shows it, and is expected to fail. Some seeds never recover, and the last three fixes changed which.

| Seed | Late seconds of 15, before | After | Unconfirmed at the end, before | After |
|---|---|---|---|---|
| 1 | 5 | 4 | 5,712 | 976 |
| 2 | 15 | 3 | 288,480 | 4,096 |
| 3 | 10 | **15** | 23,360 | **433,728** |
| 4 | 3 | 4 | 976 | 128 |
| 5 | 4 | 4 | 6,096 | 11,200 |
| 6 | 4 | 4 | 3,536 | 1,632 |

`outage` at that size keeps the promise before and after. Its three runs ended with 240, 3,200 and 2,400 unconfirmed before, and 1,968, 2,896 and 2,352 after. The figures below are older than the last six fixes.

With 150 simulated validators at 1:16, the slowest new payment in the six seconds after `outage` went from 872 to 706 ms with those two fixes, though the last five of those seconds were about 0.1 s slower. At 1:64, which is
much harsher for a reason that was not looked into, both `outage` and `outage-rebound` miss by many seconds, before and after. After, 320 and 153,728 payments were unconfirmed when those runs ended, and before, 207,104 and 396,032.
`outage-rebound` has not been run at 1:16.

Neither script has been run with IFMA since, nor `promises/rebound` at its default rate. The early run of 11.9 s is unexplained. In a draft's `outage-rebound` with 150 simulated validators (180,000 a second, most sent twice, a
quarter of the gateways dead), the 99th percentile was 3 to 4 s while the rebound lasted, and the slowest took 11 s. Stand-alone wallets are [Z6](Z6-stand-alone-rebound.md).

In [the last check](../testing/check-after-the-last-fixes.md), `promises/rebound` passed three times at 8,000 a second. `overload/outage-rebound` missed in two of eight runs that had a verdict, with 1,120 and 8,974 ms, and is now the script that is expected to fail.

**The last fix** is [parking](../overload/parking.md). The simulated test passes, with 833, 656, 888 and 972 ms on four seeds of a late draft. On quiet cores `overload/outage-rebound` ran once, and passed with 678 and 701 ms.

## On quiet cores again

On a busy machine `bench/overload/outage-rebound.py` later gave **1,540**, 840, 833 and **1,013** ms. To see whether that was a regression, two builds ran in turn on ten cores of a quiet EPYC.

| Round | `a6ac7ed7`: capacity a second; the control's slowest in ms; the slowest new payment, twice | `910ff9a8` |
|---|---|---|
| 1 | 13,923; 202; 599, 678 | 13,948; 233; 661, 813 |
| 2 | 10,718; 210; 638, 731 | About 15,200; **563**, over the control's 500, so the script stopped |
| 3 | 14,432; 224; 577, 785 | 17,182; 344; 748, 859 |

No run passed a second. The newer build's median is 120 ms higher, and its control was slower in every round, so a small regression is not ruled out.
But the load follows the capacity that each round finds, and in the one round with equal loads the host withheld 7.5 s of CPU from the newer build, against 0.1.
The 563 ms is unexplained, since the host withheld only 0.3 s then. That round was not repeated.
