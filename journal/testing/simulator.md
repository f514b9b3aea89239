# The simulator

## The problem

The promises must hold through crashes between any two steps, lost disks, twins and liars. Real processes meet a few
hundred such faults an hour, and a failure does not repeat. `crates/sim` runs the production state machines in one
thread and in virtual time, at about 0.07 s of CPU a seed.

```
cargo run --profile sim -p tallyline-sim --example seeds -- --count 100000
cargo run --profile sim -p tallyline-sim --example seeds -- --first 7 --count 1 --trace
cargo xtask bugs
```

## Decisions

**Real signatures.** They are about half of the CPU. A fake scheme would need a hook in the protocol crate, and would
not show a receipt or a piece of evidence that fails to verify. One bug below was found just that way.

**The judge plays the worst liar.** Comparing two readers finds a bound that is off by one only if the liars happen to
play perfectly. So the judge keeps every honest vote, works out the earliest and latest timestamp that anyone could be
shown, and holds every reported range and past-perfect point to those. Comparing readers was not tried.

**Lopsided seeds.** Each seed switches kinds of fault off, and half aim them all at one validator and its witness.

**The one assumption is judged by the order of events.** A copy of a log may be lost only once the two have been
reconciled since the other was lost. Looking at the disks instead would excuse a seal that was released too soon.

**Links are TCP.** They keep order; loss is a retransmission's delay or the end of the link.

**Bugs are planted in a copy of the source**, from `crates/sim/bugs.txt`. The product has no switches for them.

## What it found

| Bug | How rare | Fix |
|---|---|---|
| A witness's backup could end in a seal that was never signed. Restored later, it fenced its running validator, and a starting one would have dropped a signed seal and forked. | 1 seed in about 12,000 | Terms: see [witness.md](../validators/witness.md). |
| A courier holding a forged copy of a confirmed payment was given a receipt that did not verify. Extracts had the same flaw. | 1 in about 12,000 | The copy is checked unless the quorum was for those very bytes. |
| A reader waited a minute for a pruned body. The hole it then made in one honest log, with β liars, stopped its past-perfect point for 90 s more. | 1 in about 500 | It skips 3 s after a denial, and raises its horizon after a 5 s stall. |
| Readers joined adjacent gaps across a seal with stamps, and so showed a stamp inside a gap. Archives did too. | 1 in 36 | A seal with stamps ends the gap. |

Three failures were the judge's own. It twice ended a run too soon (before the last receipt had arrived, and before the
archive had read the last votes), and now waits for both. And it charged one twin's absence to the other when both had
made the same entry; it now follows each process.

## Runs

At commit `2c88ba1`, after those fixes, with no violation:

| Validators | Seeds | Receipts | Crashes | Disks lost | Twins | Seals |
|---|---|---|---|---|---|---|
| 1 to 11 | 100,000 | 1,243,524 | 1,417,382 | 141,288 | 42,550 | 34 million |
| 150 | 1,000 | 12,410 | 897,079 | 12,657 | 3,949 | 8.7 million |

Before the first release, with 1 to 11 validators:

| Commit | Seeds | Failed | Receipts | Crashes | Disks lost | Twins | Seals |
|---|---|---|---|---|---|---|---|
| `48542cb` | 100,000 | 1 | 1,728,259 | 1,427,296 | 141,196 | 42,537 | 32 million |
| `5f0f180` | 100,000 | 0 | 1,728,334 | 1,427,326 | 141,198 | 42,538 | 32 million |
| `3e542cb` | 100,000 | 0 | 1,728,791 | 1,427,121 | 141,154 | 42,560 | 32 million |
| `ecccf1f`, after the fixes | 100,000 | 0 | 1,729,275 | 1,427,197 | 141,205 | 42,575 | 32 million |

At `ecccf1f`, seeds 500,000 to 507,999 passed too. At `9f54a98`, so did 3,000 each with `--disks`, `--holes` and `--amendments`.

At `5f0f180`, 3,000 seeds with `--amendments` and 3,000 with `--holes` also passed. The 1,000 seeds with 150 validators were not repeated.

The failure was seed 81,615. A validator's clock was behind its log, so it and its twin made the very same seal. Only the twin, which had
just started, put a slice of the checkpoint in that entry. The copies were compared by their seals, so the validator kept its own entry,
fetched the twin's later ones, and then could not find the slice that they rest on. It refused to start: no wrong answer, but one validator
down until someone emptied its folder. The comparison now covers the payload too. Comparing only `replay_from` would be cheaper, but
with several shards it can be equal while the slices differ.

A seed's meaning changes whenever the code does, so findings are kept as ordinary tests where they can be. The courier's
and the reader's fixes have no test of their own but the simulator. `cargo test` runs a few hundred fixed seeds.

## Planted bugs

All 16 were caught, at commit `e2ae502`. The table gives the first seed that failed and the first thing that went wrong,
which is not always the worst. Later there were 20, and [one was missed for a while](#a-bug-that-no-seed-reached).
After the reader, the liars and the disk were restructured, all 20 were caught at `a6d91e0`.

| Bug | Seed | Caught as |
|---|---|---|
| Release before the local fsync | 190 | The validator is shown a seal that is not on its disk |
| Skipping the witness | 10 | P5: a fork |
| No range check | 1 | P8: overlapping stamps |
| No gap after a restart | 0 | P6 |
| Believing any clock | 77 | P5: a leap of an hour |
| Pruning past the checkpoint | 55 | The validator cannot restart |
| Replay without the checkpoint | 85 | P8: overlapping stamps |
| A head moved past a missing body | 1 | A confirmed payment is never reported |
| A head used despite a hole | 695 | P1: a range too narrow |
| The witness answers before its fsync | 2 | The witness cannot read its own log |
| The log is never synced | 2 | P5: a fork |
| A quorum one short | 19 | P1 |
| Sway minimum off by one | 1 | P1 |
| Sway maximum off by one | 2 | P1 |
| Past-perfect off by one | 96 | P3 |
| Death one vote short | 45 | P8: dead, yet confirmable |

### A bug that no seed reached

After the reader's rewrite, `head-used-despite-a-hole` survived 20,000 seeds. A reader now waits for an archive where it used to jump, and every
seed has an archive, so no simulated log had a hole. The guard is still needed, with `skip_holes` or in a network with no archive.

With `--holes`, one reader has `skip_holes` and reaches no archive. It is excused from finishing, and from nothing else. That is a variant of each seed, as
`--amendments` is, so that the plain seeds keep their meaning and their stricter judge. Seeds 569, 1,217 and 1,241 catch the bug, as P3. Without the bug, seeds 0 to 2,999 pass.

### And another

After the fixes, 20 of the 21 were caught. `head-in-place-of-a-lost-vote` survived 6,000 seeds of each kind. A witness now keeps every body, so only liars still
sent loss notices, and a liar's head may stand in for its vote without harm. The guard is still needed where a body has rotted on both disks.

`--rot` is `--holes`, except that honest validators give that reader a true notice in place of about half of their bodies. Seed 94 catches the bug, as P1.
Without the bug, seeds 0 to 1,999 pass. The kinds of scenario now take turns of 1,000 seeds, so a bug that only one kind shows does not wait for 20,000 of each other.

## What it does not cover

The shells: sockets, TLS, threads and bounded queues are replaced by simpler drivers, which could drift from the real
ones. The archive's storage, the bank and the wallet's purse are not run; a reader stands in for the archive. Runs have a
few dozen payments, so overload and quotas are never reached. One seed in 16 has a payer who meets a lowered limit on holes. A validator that loses both disks counts
as a liar, and whether the backstop stops it in time is not judged.
