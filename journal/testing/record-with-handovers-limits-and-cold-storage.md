# The promises, checked with handovers, limits on outflow, returns and cold storage

A model that wrote none of these features tried them from the manual, alone and together, as they reached the main branch. It had four cores of a machine whose load average was 70 to 1,100, and debug builds. So these runs judge outcomes, and hardly any time.
The scripts are in [the patch](adapted-fault-scripts.patch). Every older script now needs `--outflow-an-hour none` in its set-up, and the patch adds that.

**No run lost money or a receipt, or paid a bill twice.** The only wrong answers were two known issues.

## What was found

| | State |
|---|---|
| Four tests of the archive failed on the main branch. They list its routes, and two changes had each added one. | Fixed in `e416195c`. |
| The OpenAPI document gave the `amount` of `POST /v1/expiries` as a string, which the route refuses. | Fixed in `50772534`. |
| `pay --batch` did not say that a row waited for its bank's limit. | Fixed in `bd214f8f`, which was not tried again. |
| While an archive's cold storage is not mounted, `audit --from` that archive says only that "the peer closed the link". | Open |
| Cold storage that is not mounted before its first period is stored goes unnoticed, and the archive writes to the mount point. | Open |

## The record

It is [the last record](record-after-the-requests-were-cut.md), on a closed network, with the default kills, pauses, cuts and lost disks, and with validators that prune. Four things are new:

- Seats pass on one after another, while the holder is up, down, killed at the publication, emptied or on an old disk. A stale copy must be refused each time.
- Archives keep no period locally, and pack one every 128 kB.
- `audit --since` runs every few seconds. Its periods must have each payment that the checker counts as confirmed exactly once.
- Banks have a limit on outflow, which amendments raise. **No client reported a refusal,** so the records show only that the limit and its amendments break nothing.

| Seed | Code | With | Confirmed | Faults | Findings other than lateness |
|---|---|---|---|---|---|
| 801 | `3c752390` | Handovers, two tills | | | No verdict. The machine ran out of memory, and all nodes stalled for minutes. |
| 801 | `3c752390` | The same | 1,686 | 67 | KW3 in four events. A bank lacked one payment with no horizon, as is known: one voter had been stopped just after its vote, and the seat's newcomer had yet to vote. No wallet had the receipt yet. |
| 802 | `dd35187e` | All four, outages | 2,262 | 65 | None of the product's |
| 803 | `50772534` | All four, cut lines, failing devices | 3,422 | 150 | None |
| 804 | `50772534`, with the SDK of `1a0a5cf3` | Cold storage, periods, outages, and the options for power cuts and banks that lose both disks | 1,491 | 42 | None. One period could not be audited during a fault, and the next covered it. |

The script caused the other findings. In 801 it audited an export with the founding network file, which rightly asks for the amendments. In 802 it "cut" a newcomer whose lines it does not relay, and removed a folder while `amendment sign` wrote to it, which left that validator down.
Payments over 1 s were 9 of 79 in 801, 9 of 203 in 802, none in 803, and 26 of 121 in 804, at a load average of over 600. Each run had three late credits, of up to 4.3 s, which we did not trace. After one outage in 803, a payment whose gateway had been restarted came 3 s after the others, as the weaker promise now allows.

## Each feature by itself

| Feature | What was tried | Result |
|---|---|---|
| `audit --since` | 28 periods beside `local/splits-and-liars`, with two validators that deny, withhold and fork, and a lying archive | 14,855 payments, none twice. At nine cuts a whole audit had the same ones, but for one that only its receipt confirms. The black box found only lateness. |
| Cold storage | All three archives' storage unmounted, restarts, remounting, disks lost in turn, and one storage put back from a backup | Every answer was whole or 503. A new device did not pay an old bill again. S3 was not tried. |
| The limit on outflow | Refusals at `pay`, a batch, `wallet serve` and the SDK; a cancel; a deadline; every validator's disk emptied | The buckets stayed empty, and the books were exact. |
| Returns | Refunds by a holder who does not know of the return; the last refund number; a closed victim; 24 racing orders while the bank loses both disks; a return over the limit | The sums were exact. The SDK till's `returned` was not judged, since our driver keeps a sale's first outcome. |
| Expiries by way of a delivery node | Both nodes mute, reset or hiding, and tills cut off from the archives, in Rust and the SDK | Each sale ended rightly within 2.2 s. No node forged or replayed a statement. |
| Older faults | 32 scripts about tills, banks and outages, at `994f197c` | 30 passed. One needs libfaketime, and `daily-limit-locks-an-account` has no verdict, as before. |

## Tests that others changed

| Test | As strict? |
|---|---|
| A holder that keeps a payment after an outage, in Rust and the SDK | **No.** They allow the wait again plus 4 s, where they allowed 4 s. The promises and the changelog say so. With notices they require only that another copy is sent, and not that it is paid. |
| The copies of a wallet in an outage that no archive bears out | **No.** The gaps now double, where they were 4 s. The test of ten minutes is stricter, with no copy for an archive. |
| `a-cut-off-gives-one-statement` | Slightly weaker, and only within `features-together`: a past cut-off may be settled again after one kind of error. |
| KT17, as a story of the black box | It no longer looks at the sale's disposition. The other four open bugs keep their limits and counts. |
| The archive's `behind.rs` | It leaves out `GET /v1/outage`. We added `POST /v1/expiries`, which may answer null in place of `catching_up`. Nobody else has read that change. |
| The validator's batches | They pin the new rule as closely as they did the old one. |

The other changes that we read only follow new types and options. We did not read those after `30b097df`.
