# Seals in flight to a distant witness

Superseded by [A witness that keeps no payments](slim-witness.md).

## The problem

In the worst fault run at the peak, the two validators furthest behind checked a batch in 8 ms and synced in 5, but waited over 256 ms for their witnesses
some 400 times each. Four seals could be in flight, of 8,192 payments at most. At 300 ms a round trip that is 109,000 payments a second, less than the load.
Whether that limit or the starved machine's own network held them back, the record cannot tell.

A shorter trip cost more than it should, too. The four seals left 5 ms apart, and the next bundle then waited for the rest of the round trip before its own began.

## Options

In `crates/sim/tests/stalls`, at 120,000 a second, with one of the two validators whose witnesses are distant always needed. Cells are p50 and p99 in ms.

| | Witness 100 ms away | 300 ms |
|---|---|---|
| Four in flight, 5 ms apart | 186, 264 | 529, 737 |
| **Eight, and from the fourth each waits twice as long as the last** | 150, 165 | 375, 427 |

A full entry never waits. The rule keeps no estimate of the round trip, so a stall leaves nothing to unlearn: the interval is short again as soon as the witness answers.
Spacing seals by the measured trip was not built for that reason. Eight is the most that [a restart may drop](witness.md), and the simulator has always drawn it as one of its settings.

The witness used to sync once for each entry, so on a slow disk eight in flight would have meant eight syncs in a row. Entries that have queued up there now share one, as they
do on the validator's own disk.

## What was not done

The witness could be sent only the stamps and ranges, about a sixth of the bytes, and the payments later or never. But a gateway may give a bundle to one validator
alone. If that validator then lost its disk, nobody would hold the payments of a signed stamp, and no reader could ever pass it.
