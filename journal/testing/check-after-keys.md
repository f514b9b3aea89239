# The promise check after new keys

A checker who wrote none of the system made 19 of the black box's runs, once each and at their full rates, with the code of `037f3474`. Sixteen passed.
No answer was wrong, and no payment or money was lost or stuck. 67 promises held, 15 were not checked, and three are marked broken: B6 and D40 by lateness, and E5 by a fault of the test.

## What ran

| How | Passed | Failed |
|---|---|---|
| One at a time on 30 cores | `heavy/whole-scheme`, `…-lied-to`, `…-lossy`, `heavy/no-gateway`, `local/delivery`, `local/sdk`, `local/splits-and-liars` | |
| Meanwhile, on the other two | `heavy/ten-minutes` | |
| Four at a time, on 7 or 8 cores each | `heavy/posted-receipts`, and `local/` `disks`, `bad-disks`, `amendments`, `closed-amendments`, `holes`, `checkouts` and `orders` | `heavy/power`, `local/closed-sdk`, `local/closed-splits-and-crashes` |

Only 14 of these are among the 105 runs of `release`. There was no time for `heavy/memory`, `stories/*`, `overload/*` or `typescript/sdk-timed`, and `migrate/format-1` was stopped after 179 s, with no verdict.
So B12, D41, D46, D48 to D58 and E6 were not checked. `local/delivery` and `local/sdk` had been late in [the last check](check-after-parking.md), which ran them side by side.

## Findings

| Run | Finding | Load average, and the recorder's own delay |
|---|---|---|
| `heavy/power` | SLOW, B6 and D40: 359 of 260,290 payments took over a second. The slowest, at 1,083 ms, were due just as a quorum returned from a power cut of every node. | 43; up to 59 ms |
| `local/closed-splits-and-crashes` | SLOW, B6: 5 of 1,030 took up to 1,031 ms, a few seconds after every node had restarted. The run's median was 273 ms. | 55; up to 280 ms |
| `local/closed-sdk` | SLOW, B6: 26 of 993 took up to 1,291 ms. The first were made while a gateway and a validator were frozen. The median was 175 ms, and the wallets' own payments took at most 930 ms. | 60; up to 315 ms |
| `local/closed-splits-and-crashes` | STUCK, E5: the payee was never shown its salary. | |

The recorder's delay exceeds the miss in both closed runs, and the second trial below shared the cores of `local/closed-sdk`. In `heavy/power` it does not cover the miss, though the load's generator was up to 128 ms late.
None of the three was run again, so it is not known whether they pass on quiet cores.

**The E5 finding is the test's.** The payee asks as a control, to show that the check would notice a leak. It had one turn, and its 117 questions took 0.11 s, beginning 0.29 s into the fault that kills every node.
None had an answer, and the run ended before its next turn. No outsider was shown anything, but without its control this run does not count for E5, which held in the other two closed runs.
`_keep_asking` in `blackbox/record/outsiders.py` should go on until every visitor has been answered.

## What the promise list lacks

The documents have come to promise these since `a6ac7ed7`. None has a number, and no run of the black box changes a member's key or lists or removes a node.

| Promise | Related tests |
|---|---|
| A validator changes its key with one restart, and keeps its log. Old receipts verify for ever, and no network file needs to change. | `rekeying.rs` |
| Retired keys give at most f yeses to a payment dated over 30 s after their last use. They cannot replace the present key, stop or frame its validator, or read a closed network. | `rekeying.rs` |
| A bank changes its key, and keeps its books and addresses. Wallets fetch new allowances and passes unaided, and the old key ends with the overlap. | `rekeying.rs` |
| Running nodes admit an added node, and shut out a removed one, within seconds. Whoever has learned of a removal shows that node no pass. | `relisting.rs`, `shunning.rs`, `removal.test.ts` |
| The SDK pays through an archive while no gateway answers. Only the premise X9 implies this. | `wallet.test.ts`, `closed.test.ts` |

So a one-off script tried some of this on six validators, beside 40 s of 300 payments a second with cheats, while two wallets paid each other. Each validator changed its key in turn, and four of those restarts also lost
a disk: the validator's, its witness's, an archive's and a bank's. Then a bank changed its key and lost its disk, a gateway was removed, and every other node was killed.

| Trial | Changes made under load | The load's slowest of 11,655 | The slowest `pay` command |
|---|---|---|---|
| Everything on two cores | Two validators' keys | 741 ms | **2.8 s**; 6 of 47 took over a second |
| On all cores, beside four other runs | All | 91 ms | 187 ms, of 133 |

On two cores `amendment sign` also went from 0.1 s to about 2 s while the load lasted, which suggests starvation. The second trial was made to tell that from the changes of key.
In both, the wallets' receipts passed the black box's verifier and were in the audit, no bill was paid again, both balances were exact, and four sources gave one digest, with no evidence.
Neither used a retired key, or checked that the removed gateway was shut out.

## Two changed tests

- **The survey's refusals in `xtask/schemathesis.toml`: accepted.** Every status that it lists is a refusal, so a bad survey that is accepted still fails. A valid one of 1,024 lines is about 140 KB, under the limit of 256 KiB,
  and the archive's own test still demands `too_many_lines` for 1,025. The comment explains 413, but not 415.
- **`generation` in `crates/payer/tests/decisions/world.rs`: as strict.** It starts at 0, at which the new condition always holds. No assertion changed, and only the two new tests raise it.
