# One black box

There were two checks. `blackbox local` verified every signature at 300 payments a second, and excused what the documents excused. The check in `reproductions/promises` ran
heavier loads, and assumed only the premises marked (i) in [the list](../../docs/promise-list.md). They are now [one package](../../blackbox) with one command, `python3 -m blackbox promises`,
which also runs the script of every bug, and ends with one table.

**Two recorders and two judges remain inside it.** The light judge verifies every log again in Python, which it cannot do for a million payments, and the heavy one takes the audit's word for the log.
Merging them would have lost one or the other. They share the protocol's code, and the table holds both to the premises marked (i). They were [merged later](one-rig-one-judge.md).

## What is stricter

| Judge | Before | Now |
|---|---|---|
| light | D15's 10 s ran from when a validator said that it was ready, so any slow resync passed. | It must have voted 10 s after its start. |
| light | D29 was excused at every bank for 5 s after any bank's fault (X30). | Only while the payee's own bank, every archive or more than f validators are out. |
| light | A skewed clock counted as out. | It does not. |
| light | No sound gateway excused B6 (X9), and a late start excused any reader (X5). | The table counts both, but for the recorder's own customers, who speak only to gateways, and the reader that chose its start. |
| heavy | D15 needed only "ready". | It needs a vote too. |
| heavy | While one archive was in chaos, both counted as out, so D29 was not timed. A credit had 1.25 s. | It is timed, and a refusal asked for after 1 s fails. |

The light judge still gives the lab's host 2 s to restart a validator (X29), since it does not see when that is ready. The heavy one sees it.

## The review of the heavy judge's changes since `8e23a58`

- Repeating an order for 30 s, rolling back folders, and the finding "a sale was paid back" are sound.
- The merchant with no mirror settled *every* undecided request, so `till-snapshots-unmirrored` could not show one that never ends with no old disk. It now settles only those opened before a snapshot was put back.
- A run with no request, snapshot or split vote, or with a client that crashed, was thrown away with all that it had found. Its findings now count, and it shows nothing to hold.

## What is new

`sdk-snapshots` and `sdk-chaos` pay with the SDK. `memory` and `long-outage` weigh every node, reader and audit (D48), and the second has no quorum for two minutes. `ten-minutes` is B17.
`control-150` and `full-size` have 150 validators. At 200 payments a second they overloaded ten cores with no fault, so their rate is 60.

D48 fails if memory grows by half, and by 32 MiB besides, while time or history doubles, or if a reader passes `--memory-mib` by 64 MiB. Those margins were chosen after one run had been seen.
A slow leak passes: in `memory`, archives went from 132 to at most 172 MiB and gateways from 72 to 90, and nothing shows where that ends.

## First runs

They used the programs of `81a1c17`, on ten cores of a machine with a load average of 100 to 400, so **their times show nothing either way**. The heavy ones ran at half their rates or less.

| Runs | Result |
|---|---|
| All 22 of `local` | One wrong answer: in `liars`, [an audit lacked a payment](../bugs/N-check-audit-lacks-handed-in.md) whose receipt had two forkers' votes. The judge reports that as a wallet and a till that claim an unconfirmed payment. Eight others missed the second, each while the recorder was itself late. In one of them, `amendments`, the recorder fell 39 s behind and did not finish. |
| `smoke`, `sdk-chaos`, `posted-receipts`, `unopened`, `memory`, `ten-minutes` | Held. |
| `sdk-snapshots`, `till-snapshots-unmirrored` | The SDK's wallet held. Known bugs showed: B6 with no gateway, requests that never end, and paid that becomes undecided. |
| `control-150`, `full-size` | Held at 30 payments a second, but for two runs of `pay` in `full-size`, of 1.4 and 1.6 s. In an earlier run five did, and two other payments took 1.02 s. |
| `liars` | Held, but for one `pay` of 1.4 s. |
| `long-outage` | Held in one run on ten cores. In three earlier ones, which shared theirs, `pay` took 1.1 to 1.8 s while the backlog drained, and the load's new payments under 0.7 s. Two small scripts did not reproduce that, and its cause is not known. |
| The other heavy runs, and all but eight scripts | Not run with this command. |

The heavy judge's new checks were seen to fail on a record with a cut that it was not told of, a reader that was said to have 16 MiB, and archives whose caches were still filling.

Four findings were the check's own, and it was mended. It dated 40 kills by their plan, though the lab's host took 2.5 s over them (B10). It gave up on a deposit after 90 s of a 120 s outage (B18).
It stalled itself for 3 s when 600 of its payers woke at once (D29). And it did not see that two overlapping faults left no archive up (D29).
