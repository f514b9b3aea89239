# The core with power cuts, more validators and a wrong clock

A tester read the validator, witness, gateway, relay, courier, reader and archive, and ran the release programs of `70e472ec` as separate processes. Nobody lied, and the machine was too busy to judge times.
**No run lost a confirmed payment or confirmed two rivals.** One fault gave wrong answers. Each script comes with its fix, and passes with its trigger left out.

## Found

| What was seen | Promise | Cause | Script | Times |
|---|---|---|---|---|
| An archive came back on a backup with its clock ten minutes behind. The other was down, and the validators had pruned or were paused. It turned ready, and answered 404 for a payment that it had confirmed. Its history, positions and feed lacked it too, all with no `horizon`. | B19, D21 | A log that lies 30 s past the start counts as level, even if only the archive's own clock says when that was. | `storage/old-archive-on-a-slow-clock` | 3 of 3 |
| A salvage that might skip went on waiting for a validator that was back, and advised naming it as gone. | B18, D46 | It had read ahead in that log from another archive, and so took no note of what the validator had pruned. | `money/salvage-awaits-a-validator-that-is-back` | 3 of 3 |
| One flipped bit in the bundle of a split double spend stopped an archive at each of ten starts, though the other had a whole copy. | D16 | Every start reviews that bundle before the scrubber can mend it. | `storage/rot-in-an-open-bundle` | 2 of 2 |

A salvage of one archive also never skips damage that the serving archives share, as another tester found at the same time.

## Held

Ten runs of two to four minutes gave 29,101 receipts under about 760 faults, with 6, 7, 8 or 11 validators and two or three archives. Retention was 4 s.
Two gateways each reached only a part of the validators, so that payments were half stamped and double spends split. Payments had floors and references, and some were dated back or ahead.

- **Faults.** Nodes were killed, also while starting, paused, wiped and put back from backups. Archives also lost their indexes, salvaged flipped bits, and started on each other's backups.
  In two runs every kill of a validator, witness or archive was a power cut, and 18 more cuts took nearly all of them at once.
- **Checks.** No archive took back a verdict, or lowered a position or a history without a `horizon`. No search by reference lacked a payment whose receipt was older than its `caught_up_to`.
  The audit had every payment with a receipt, and the archives, the payees' bank and the readers agreed with it. All timestamps lay within all ranges.
- **Four runs raised alarms.** In two, a history seemed to lack one shop's payments while its totals were right. The checker took a failed page for an empty one, and it did not recur once pages were retried.
  In one, two archives took over two minutes to rebuild an index and to salvage, with small checkpoints, and one was still catching up at the end.
  In one, a reader ended and printed nothing. Its exit code was not recorded, and it did not recur in eight more runs, so that is **unexplained**.

## Leads, from reading

- An empty archive on a clock that is far behind should turn ready in the same way, if its refill stalls for 3 s.
- An archive that knows of damage still tells validators that it holds that part, and its scrubber asks only other archives.
- An idle gateway should stay ready while validators answer its keepalives and cannot sign, as when their witnesses are down.
- A refilled archive's exceptions feed may end before its reviews have reported every dead payment.
- Not tried: liars, steady partial loss of packets, and the courier's scouts, which were only read.

## What came of them

The finds are fixed: [the slow clock](../bugs/N-archive-old-disk-on-a-slow-clock.md), [the awaited validator](../bugs/N-archive-salvage-awaits-a-validator-that-is-back.md),
[the rot](../bugs/N-archive-rot-in-an-open-bundle.md) and [the shared damage](../bugs/N-archive-skip-one-at-a-time.md).

- **The empty archive** is covered by the fix for the slow clock, since no log passes the start until validators have said when that was.
- **The exceptions feed** did end early, and [is partly fixed](../bugs/N-archive-refill-reports-deaths-late.md).
- **Acknowledging known damage** was real, and [has its own record](../bugs/N-archive-lets-damage-be-pruned.md).
- **The idle gateway** is what [an earlier fix](../bugs/N-core-gateway-ready-with-silent-validators.md) records as remaining, and was left. It gives no wrong answer, and its next payment makes it unready.
- **The reader** was not reproduced. By reading, `follow` ends without a message only on a signal or a closed pipe, and that one wrote to a file. When tried, SIGTERM and SIGINT gave code 0 and no message,
  SIGHUP and SIGKILL no message either, and it outlived two pauses of 12 s. The kernel had killed nothing for memory. So a signal ended it, and where that came from is not known.
