# A bank leaves a line that it cannot prove, and never mends it

**The problem.** A bank that had lost both disks, while every archive had lost its orders, could *skip*: it went on from a higher point of its treasury's line, and its operator repeated the orders.
The bank then had to guess which points of each customer's line were spent. Every fix added a case (holds, `went-back:` deposits, write-offs, a floor under lost pay-backs), and testers (models) still found these:

| | After a skip |
|---|---|
| KL10 | The bank said 1,000 for an account that owned 500. Paying and withdrawing both timed out. |
| AI1 | A never-opened address kept a payment, and could not be opened. |
| G6 | Events added up to 1,400 for a balance of 1,000. |
| N6 | A replaced key got a pass. |
| O6 | A deposit could not be repeated. |

All have one cause. Validators confirm a payment only if its signer knew every earlier one of that line, and nobody has those any more. That rule is what makes old disks safe, so it cannot be bent.

**The decision.** The skip is gone, with its three routes and `went-back:`. Such a bank never starts, and says where the manual is. Its operator suspends it, adds it anew, and deposits each balance from its own records at a new address.
Customers' addresses change, which is the cost. Archives and audits keep their skips, which only declare a hole.

Suspending is not enough, because a suspended bank's customers can still pay each other with the allowances that they hold. The manual therefore also gives the old bank a new key with no overlap.

The test of those steps first failed because the bank *started*. Its delivery node still held the last seconds' receipts, which on so young a network were all of the bank's orders. The test now restarts those nodes too.

## Data that already holds a skip

| Option | Verdict |
|---|---|
| Go on exactly as before | KL10's wrong balance stays. |
| Refuse everything but the events | It deletes the most code and ends every fault above. But an upgrade would stop all payments at a bank whose restore went well, with no time to move. |
| Prove each line by a cancel of its next point | A new mechanism for old data only, and it is the guessing that this change removes. A holder who left a gap defeats it. |
| **Go on, but state nothing that lost history could make false** | Chosen. |

Allowances are safe, since they come from what the operator deposited, and validators know what was spent. So customers go on paying. The bank leaves out `balance`, refuses statements, gives every account and last page of events a `horizon`,
gives no pass for an account that it lacks, and raises `BankIncomplete` for good. `books/old_skips.rs` keeps the stored facts meaning what they meant, so rebuilt books give the same limits.
A skip that was never completed may lack the order that replaced a stolen key, so that bank signs nothing, and gives only its events.

**What stays at such a bank until it is added anew.** An address with a lost pay-back still keeps later payments. A key whose order the operator never repeated, at an account that it did open again, is still taken for the account's. No fact in the books shows either.

**Tests.** `crates/bank/tests/service/old_skips.rs` opens folders that the program of `71bb985d` wrote, with and without their books, and compares every account and event with what that program answered.

## An account on which a thief of the bank's key has signed (KL11)

[No fix on the same line is possible](../bugs/R2-KL11-account-after-a-stolen-bank-key.md), and the same way out serves. I tried it on a real network against both things that a thief can do to a line:

| The thief | Afterwards | Moving the money |
|---|---|---|
| Pays 2⁶⁰ from the account | The holder cannot pay. | Close the account, and deposit what it owned at a new address, which can pay all of it. |
| Revokes every generation below 2⁶⁴ − 1 | The holder cannot pay, and nor can the bank sign on that line. | The same. The closing is in the books although its revoking cancel cannot be confirmed. |

In the second case the closed account still shows its old balance, since no withdrawal can be confirmed. The operator writes that off in its own books.

**Tests.** `crates/cli/tests/end_to_end/restoring_banks/leaving.rs` follows the manual for both thefts, and for lost history.
