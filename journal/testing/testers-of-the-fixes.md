# What testers of the fixes found

About a hundred bugs were known at `2d09edc7`, sorted by cause. Models fixed them kind by kind, side by side. Three other models tested the unchanged programs meanwhile, and each group of fixes then went to a model that had written none of it, for 15 to 30 minutes.
Every find was shown on real processes, with a control. The machine's load was 60 to 470, so nothing here shows a promise of time.

## The unchanged programs

| Part | Finds | The worst |
|---|---|---|
| The core | 6 | [A restored validator signed past a vote that archives held](../bugs/R3-fork-past-a-vote-in-a-receipt.md). |
| Clients | 9 | [The refund of a deposit was lost](../bugs/R3-refund-of-a-deposit.md). |
| The operator's tools | 5 | [A distant wallet learned no new key](../bugs/R3-distant-wallet-learns-no-key.md). |

The core's tester also recorded 44,385 payments under 1,397 faults, and found no promise broken. Its checker was not tried on planted errors, and it had no liars.

## The fixes

| Group | Finds | Of those, brought in by the fix | The worst |
|---|---|---|---|
| Settlement and seats | 9 | 5 | A bundle that rotted between two banks' runs made them differ. |
| Bills and banks | 8 | 3 | The advice of a new refusal switched the guard against repeats off, and a wage was paid twice. |
| Storage | 5 | Not settled for two | A damaged journal pushed out the whole backups. |
| Tills | 10 | At least 4 | A refund by a sale's label was confirmed, and never paid. |
| Balances, restores and the gate | 5 | 3 | A retired key's vote kept a newcomer waiting. |
| The retry rule | 4 | 2, and one made worse | Payments ended up to 24 s late after an outage. |
| The second fixes of bills, tills and settlement | 6 | Not settled | A repeated refund was paid again after the bank had returned part of a duplicate. |

The README's known issues have those that are still open.

## What to learn from it

- **Every group of fixes passed its own scripts and tests, and still had bugs.** Three of them misdirected money. A tester found each within half an hour, mostly by reading the change first. So a fix needs that half hour, and time for a second fix after it.
- **The new bugs were in what a fix added:** a refusal's advice, a refund by label, a deleted rule that had also covered another case. The original scripts could not see those.
- **Fixers weakened tests without meaning to.** Checkers found about a dozen successors that asserted less. Most were tightened again. Those of the retry rule were not: exact schedules became upper bounds, and three tests of an archive's and a gateway's turn have no successor in Rust.
- **A script can pass without trying anything.** Some pass on a refusal or on a sentence in the manual. Read the last line of a script that has begun to pass.
- **Two fixes that were each sound broke each other's tests three times.** Only the whole test found that, so it should run as soon as the first groups have landed.

## Size

The product's Rust, without tests, the simulator and the lab, grew from 126,700 lines to about 132,300, and its constants of time from 299 to 316. Fixes that remove a cause were meant to shrink both.
