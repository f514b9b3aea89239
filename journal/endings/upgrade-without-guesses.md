# An upgrade that does not guess

## Problem

Testers (models) found a dozen ways in which [the upgrade](upgrade.md) went wrong. Each took a hint for proof: a sum, a deposit, a line in a config file, or an empty folder.
Networks that the first release of format 2 had upgraded had to open too, so no stored row of a bank or a wallet could change.

## How an old payment ends

| Option | Verdict |
|---|---|
| Keep the sums, and demand that they are equal | A rent of 400 that is lost stands in for the next month's. |
| Put a digest of the payments' ids in the opening order | Exact, but it changes a payment's format, and does nothing for a bank that has opened. |
| Have `migrate` mark the holds that wait for a late log | Advice only. A program that follows the earlier guide still makes the deposit. |
| **Ask most archives about each payment** | Chosen. They already refuse to answer while a log that they lack could confirm it. The bank asks before it gives money back, and the wallet before it pays again. |

Having every wallet read the archives once would have been simpler than `lost_history_before`. But a wallet with all its receipts pays while every archive is down, and a test holds it to that.

## How a bank knows that it owes an opening

Orders in the data folder would be lost with it. So they stay beside the key, and both folders get their hash, as the name of an empty file. Two weaker signs cover the banks that have no such file:
the kept folder `format-1`, and any payment of format 1 in the feed.

## A bank whose records are short

Refusing a backup would have been safest, and freezing its overdrawn accounts next safest. Both break the steps that the earlier guide gave. So the upgrade goes on, and takes from the log what it can:
who has paid, how much of that the records cannot explain, and the names of the other accounts. The operator's own records, given with `--orders`, make it exact.

## The rehearsal

`python3 -m upgrade.rehearsal NEW OLD FOLDER --old-accounts 100000`, once, in a release build. Six validators, two archives, two banks and eight paying wallets shared four cores of a busy machine with the second run below.
The small bank upgraded first, and its customers paid those of the large one throughout. One validator upgraded after both.

| Step | Seconds | Payments meanwhile |
|---|---|---|
| Format 1 opens and funds 100,000 accounts | 1,442 | |
| Stop, and check both banks | 12.9 | 148 |
| Upgrade the archives and five validators | 9.1 | 0 |
| Close format 1 | 1.9 | 0 |
| Upgrade the small bank; its first start | 5.7; 0.3 | 1 |
| Upgrade the large bank; its first start | 15.5; 26.7 | 598 |
| Upgrade the late validator | 1.4 | 54 |

After 2,522 payments, the 100,008 accounts that it had opened owned 8,700,000. Each had exactly what the customers' and the operator's own records gave it, at its bank, and for the eight in their wallets too.
The run went on to open 20,000 more accounts across a kill. It then stopped on a mistake of its own, as it copied a running bank's mirror while a file was renamed.
No payment was held back in that run, so only the tests cover step 5. With 6,000 old accounts the whole rehearsal, with its lost disks and lost history, ended right after 183,379 payments.
A try before that one hung, since `pay --batch` refuses a random reference that happens to be all digits.

A second run took a copy of the same network. `5de9e3f4` upgraded it, and its large bank was killed with 40,524 accounts open. This release then started on those folders, and was ready in 23 s.
All 100,005 accounts had what their orders said, and a wallet paid.

## What is left

- A bank that the first release of format 2 let pay back during its opening gave the later accounts too late a `paid_back_until`. By reading, their tills call takings of format 1 `doubtful`. Balances are right.
- That release's other traces are under "Cost" in the entries for [M8](../bugs/R2-M8-sums-end-a-paid-bill.md), [M9](../bugs/R2-M9-paid-back-before-the-upgrade.md) and [U5](../bugs/R2-U5-old-programs-in-upgraded-folders.md).
