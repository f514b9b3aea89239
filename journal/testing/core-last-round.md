# A last attack on the core

Someone who wrote none of it read the validator, witness, log, links, gateway, relay, reader, archive and audit, and ran the release programs of `2fd76a4` as separate processes.
**No run lost a confirmed payment, confirmed two rivals, or made evidence against an honest validator.** Seven smaller faults were shown. Each passes with its trigger left out.

## What broke

| What was seen | Promise | Cause | Times |
|---|---|---|---|
| Both archives had evidence of a fork, from a posted receipt. After their disks were replaced in turn, as documented, neither had. | B21, D20 | A refill copies no evidence, and no receipt whose payment the logs confirm. | 2 of 2 |
| An incoming history that was paged across an archive's refill lacked up to 5 of 60 sales, or had up to 4 twice. No page had a `horizon`. | D23 | Its cursor is a place in the journal, and names no run. | 3 of 3 |
| An earlier export and pruned validators gave a cut. `audit --cut` and `settle --check` failed on the same two sources, in either order. | B11, D26 | With a cut, each source's records are dropped before the next is asked. | 3 of 3 |
| With an export that reaches past the archives' hole, `audit` failed and advised `--skip-lost-history`. Nothing was lost. | B11 | The archives are not asked again after the export. | 2 of 2 |
| While the archives were paused, a gateway answered an old confirmed payment with `overlaps` and `retry: false`. Then the same bytes got their receipt. | D43 | It takes the archives' silence for an answer. | 3 of 3 |
| An archive on an empty disk answered 200 with an empty log, where it had served records. | B19, D21 | That route does not ask whether the archive is ready. | 3 of 3 |
| An archive that started on a clock a day ahead was unready 45 s after the correction, and `/ready` named no clock. | D46 | It waits for the logs to pass its start, which it reads once. | 2 of 2 |

## What held

Eight runs of four to eight minutes confirmed 371,527 payments under about 1,500 faults. Each had six validators, two gateways, two archives and two readers, of which one had 16 MiB and was often paused.
Retention was 1 to 10 s, with small files and checkpoints. Payments were hedged, replayed and double spent, and some receipts were posted.

- **Faults.** Validators, witnesses and archives were killed, also while starting, stopped, paused, wiped, and put back from backups, of which some were copied while they ran. Gateways were killed and paused, and `settle` was killed.
  Four runs flipped bits. Three stepped clocks within 2 s either way, killed validators together with their witnesses, and started late readers.
- **Checks.** Every payment with a receipt was confirmed in the audit, and both archives gave its digest. The statements, the archives' positions and histories, and the banks' credits agreed with it.
  No archive took back "confirmed", and no position fell without a `horizon`. Readers confirmed all that they owed, never widened a range, and kept their past-perfect times. No node ended by itself.
- **Two alarms were the set-up's.** An archive took over 90 s to rebuild its index with a checkpoint every 16 KiB, and then was ready. Two validators were unready once, in seconds when saves stalled in all three networks on that disk.

The machine was heavily loaded, so no time was judged. No link was cut, and no validator lied in these runs.

## More readers than places

A developer later tried the lead below about readers, with `follow` processes on one loaded machine, six validators and ten payments.

| Readers | Links that one validator saw end | Confirmations reported | Slowest, after the receipt |
|---|---|---|---|
| 100 | 4 | 1,000 of 1,000 | 0.03 s |
| 160 | 4,238 | 1,600 of 1,600 | 0.51 s |
| 300 | 14,503 | 3,000 of 3,000 | 1.67 s |

So they do evict each other, but each dials again and goes on where it was, which costs only time. Audits passed each time. With 300 readers one found no place at one validator, and warned of that.
Nothing was changed: if readers kept their places, the 129th, and every auditor and direct wallet, would be shut out for good. The README names the limit. It was not tried at the peak load.

## Only read

- `/v1/evidence` and `/v1/amendments` do not ask whether the archive is ready either.
- A reader takes two of a validator's 256 places for strangers. So over 128 honest readers should evict each other.
- An archive does not heed SIGTERM while it rebuilds its index or salvages.
- A gateway is ready while it has links to a quorum, even if those validators are paused. An archive stays ready when it is cut off.
- With one validator down and one that has forgotten an old payment, a gateway answers `no_quorum` and never asks the archives.
- An audit asks an archive for its heads once. If fetching from it outlasts the validators' retention, and no other archive is up, the logs stop short.
- An archive reads its own record at each other archive's head. Damage there, in a log that has stopped, should stop the archive at each start unless it is mended first.
