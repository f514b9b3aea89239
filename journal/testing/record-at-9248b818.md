# The promises against a record with dead archives, at 9248b818

A model that wrote none of the product ran this. **Every run that ended had exact books, and no confirmed payment was lost or taken back.** On the new programs none was paid twice.
No promise of time was shown to hold: each run had four cores of a machine whose load average, when we looked, was 67 to 470.

## The record

It is the load and the checker of [the last record](record-at-d0e2f22f.md): a closed network of six validators with witnesses, two banks, two gateways, two delivery nodes and three archives.
Its clients are `pay`, `pay --batch`, `wallet serve`, the SDK's wallet and till, banks' operators, cheats, readers and auditors. The checker counts the votes in the signed logs itself, and compares every answer with that.
At the end each account's books, wallets' balances, events and settlement must equal that count, and each wallet must be able to spend all that it has. These parts are new:

- A minority of the archives is killed or frozen for good. Then everything else restarts, pauses and loses power, and one disk of a pair is often lost too.
- Shops have a second till with the key, and daily limits below their prices.
- Each payroll is exported again in other words, and each unfreeze is sent again after the next freeze.
- A bill that went back must not be called paid, a balance must be one that the account had, and a bank's figure with no `horizon` must have every payment of which a wallet had been told.

| Seed | Commit | Besides restarts, cuts and lost disks of single nodes | Confirmed | Faults | Wrong | Late |
|---|---|---|---|---|---|---|
| 501 | `71bb985d` | Outages, payrolls | 35,006 | 94 | 80 wages paid twice, 1 returned bill called paid, 47 stale balances | None |
| 505 | `71bb985d` | Only a dead archive, power cuts and reboots | | | The network stopped for good | |
| 515 | `4e3672db` | A frozen archive, power cuts, reboots, pruning | 3,054 | 111 | None | 3 credits |
| 601 | `9248b818` | A dead archive, power cuts, reboots, pruning, payrolls | 14,044 | 128 | None | 4 of 370 payments, 2 of 23 credits |
| 602 | `9248b818` | Outages, bad lines, banks that lose both disks, second tills, limits | 2,253 | 157 | One gap, see below | 12 of 243, 5 of 14 |
| 603 | `9248b818` | Two of five archives gone, power cuts, reboots, wrong clocks, second tills | 1,738 | 80 | None | 30 of 149, 10 of 19 |
| 604 | `9248b818` | Power cuts, several faults in each role, pruning, payrolls | 12,970 | 109 | None | 38 of 99, 7 of 10 |
| 605 | `7b93bd25`, with the bank's changes to its polls | A dead archive, power cuts, second tills, limits | 1,667 | 43 | Two events, see below | 3 of 26 credits |

Three more runs, at commits in between or with fewer faults, were late too, and one had the stale balances of run 501, before their fix. No run was repeated.
The checker caught all 28 errors that were planted in run 602, and 27 in run 603, which missed the one about gaps.

- **Two events (605, open).** A sale was paid twice. A till that had lost its disk called both payments `paid`, the first with `returned` 0, within half a second of the other till's paying that one back. Just one payment stayed.
  It is what is left of [naming a payment](../wallets/naming-a-payment.md), and the manual's rule to deliver once for each label covers it.
- **One gap (602).** It began 0.27 s after the cut was ordered, where 0.15 s is allowed. The validator stamped until just then, so the rig's relay was late.
- **Credits.** None was late in the four runs that ended before banks polled the archives for each read, and some were in every run after. With no load a read takes 20 ms. This needs a run on quiet cores.
- **Not tried:** lying validators and archives, torn writes, full disks, lost history, and more than six validators.

## Tried by hand

With one archive killed, frozen, or unreachable in one direction, every other node was ready 3 to 17 s after a power cut. So it was on logs that `71bb985d` wrote, and after a validator's new key,
a bank's new key, that archive's removal and its successor's start. Wallets, tills, marks and batches of `71bb985d` opened rightly.

| Find | State |
|---|---|
| On paper, the first rule for excusing an archive judged it on one link and waited for it on another, so a one-way cut would have stopped the network. | Changed before it was built |
| A file in other words was paid again under one `--new-since`, if the clock was fast or that time a few seconds ahead. | Fixed |
| `3255,EUR` under a heading such as `Curr` was paid as 32.55. | Fixed |
| A returned bill that had been paid in another amount was answered with the advice to pay it under a new reference. | Fixed |
| With a replaced key, a repeated bill said for ever to ask again. | Fixed |
| Beside a dead archive, a bank that had lost both disks kept a `horizon`. | Fixed |
| The manual upgraded banks before archives. In between, the SDK's `balance` threw and operators' reads got 503. The other order has no such time. | Changed with the bank's polls |
| With one validator down and another cut off from the archives, a bank left out a final payment for 9 s, with no `horizon`. | Fixed with the bank's polls |
| The manual's steps for moving an account made the deposit even if the withdrawal failed. | Fixed |

## Changed tests

Three changes had weakened the black box, and each was mended: a closed account was unfrozen with a stale generation, any refused read of a bank was repeated without a poll, and a paid sale never had to name its payment.
The tests of spellings, of skips and of adopting a lost secret's payments went with those features, and their successors assert the refusals.
One is still weaker: the rehearsal of the upgrade now loses one of a bank's disks and not both, so nothing rehearses adding an upgraded bank anew.
