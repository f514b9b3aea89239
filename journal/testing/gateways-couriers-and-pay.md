# Testing the fixes to gateways, couriers and `pay`

The fixes are 4e3a6e5 (H19), 3785403 (`pay` exits late), 22ce9a8 and 61727d1 (Z2, Z5, Z9). "After" is df24c00, and "before" is 2fd76a4.

## One regression

**Two of four gateways that are cut off from the validators cost a payment up to 9 s (B6).** Every validator was up, at 20 payments a second. Since 22ce9a8 a stalled gateway keeps up to 256 first attempts
however long the stall lasts, and one that has lost its own path is stalled for ever. It used to say "busy" after 325 ms. Now the second copy leaves at 600 ms, and the third after the second is over.

| Slowest payment, from 2 s after the cut | Before | After | After, with only that rule turned off |
|---|---|---|---|
| Two cut off | 0.88 to 0.99 s, 4 runs | 3.3 to 9.2 s, 7 runs | 0.92 and 0.94 s |
| One cut off, on quiet cores | 342 ms | 612 ms | not run there |

Lone wallets and couriers both show it. The script is `promises/cut-off-gateways`, which comes with the fix.

## Every backlog drained

The simulator's `outage-rebound` stops 5 s after the last payment, in the middle of the backlog's tail. With 120 s instead (20 validators, 4 gateways, 1:16), no payment was left in any of ten runs.
Here "before" is df24c00 with the source changes of 22ce9a8 and 61727d1 undone. So the rise from 912 to 5,712 unconfirmed is within the spread between seeds.

| Seeds 1 to 5 | Before | After |
|---|---|---|
| Confirmed later than the usual end | 27,184, 1,536, 1,808, 0, 2,208 | 400, 20,016, 1,440, 368, 1,248 |
| Last second of the run | 37, 35, 36, 34, 36 | 36, 38, 36, 36, 36 |
| Late seconds after the return | 12, 3, 3, 4, 3 | 2, 7, 4, 3, 5 |

On real processes, three of six validators were killed or frozen for 40 s at 300 payments a second, and then a gateway was killed. All 15,600 payments confirmed in each run, before and after, and the lab's checker found nothing.

## The timed scripts, after

They had ten cores to themselves, but shared the disk with heavy work. Some were run again with their folders in memory.

| Script | On the shared disk | In memory |
|---|---|---|
| `promises/pay-exits-late` | ok, 870 ms | |
| `overload/two-hung-gateways` | ok, 809 ms | |
| `promises/rebound`, at 9,000 a second | ok | |
| `overload/outage-rebound` | **830 and 10,525 ms; never and 843** | ok, 774 and 724 ms (before: 980 and 651, at a higher rate) |
| `overload/splitting-gateway` | its control failed; **1,386 ms**, with slow answers before the liar began | ok, 625 ms |
| `overload/slow-quorum`, `garbage-from-validators` | their controls failed | ok |
| `overload/stand-alone-rebound`, still open | **4,301 ms** | |
| `overload/courier-timers-starve`, still open | its control failed | |

Offered 96,000 a second, the network confirmed 31,000 to 41,000 before and 33,000 to 43,000 after, in three runs each.

## Changed tests

By reading, none is weaker. Three lost `should_panic` and kept their bodies, and `distant_rebound_ms` kept its distance and seed. The simulator's quicker dialling follows the gateway's rule.
`nor_do_three` now passes only for a courier, and the lone wallet's miss has a test of its own.

## Leads

- In the run marked "never", nothing was confirmed from the first second, before any validator was frozen, and the validators' cores were idle. A stalled disk would explain it, but the logs were not kept. The 10,525 ms is also unexplained.
- In the scene of `relay/tests/replays.rs`, with 150 validators and 4,000 replays held open, each further replayed bundle cost 202 ms of CPU, and 146 without the sharing of H19. That is one run each, and includes the scripted validators.
- By reading, a liar that wins a scout takes a courier's new payments for up to 4 s, and two liars anywhere in the list can call a scout "overlaps". Neither was tried.
