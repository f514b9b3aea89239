# A payment that an older upgrade left undecided keeps its two lines

**The problem.** The opening orders that `5de9e3f4` wrote do not say which payments of format 1 they left out. At a bank that it upgraded, a payment that was left out, confirmed later and then deposited
can have two lines in a statement: its own, and its deposit's. The opening balance is worked back from the lines, so it is too low by that amount. The closing balance is right, and so are the account and the events.
This was found by reading, and banks that a later release upgrades [do not have it](../bugs/R2-O2-O3-statements-list-what-the-opening-left-out.md).

| Option | Verdict |
|---|---|
| Drop the payment's line | A statement that was given would change, and so would the checksum in every later boundary's order. The bank would then refuse all those periods as `other_journal`. |
| Drop it only from periods that were never given | Whether a period was given depends on the journal, so a restored bank would give another statement for the same period. |
| Add a correcting line | It would move the closing balance, which is right. |
| **Leave it, and say so in the manual** | Chosen. |

That statements never change is what a core system relies on, and it outweighs one extra line in the one period that spans the upgrade. The deposit is named by the payment's id, so a reader can match the two. No code changed.
