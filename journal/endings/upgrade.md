# The upgrade from format 1

## Problem

Format 2 refused every folder of format 1. The two cannot share a line, since a range that was released on 60 votes could be confirmed in a second round. So each account starts again at 0,
and three things that validators used to guarantee need another ground: what an account owns, that no bill is paid twice, and how the payments under way end.

## What is read in place

| Data | Chosen | Rejected |
|---|---|---|
| A validator's and its witness's log | New payloads start with two bytes that format 1 could not write. Old ones replay as empty. | Appending an entry that ends format 1. After a crash the two copies differ in length, and are on different machines. |
| An archive's journal | Two kinds of entry had changed. One got its old field back, and the other is padded as it is read. Only the index is built again. | Salvaging into a new journal, which needs the disk twice over, checks every seal again, and voids every cursor. |
| Statements and exports | Read as they are, with no step, so a copy on read-only media still checks. | |
| The SDK's journals | Old lines are translated as they are read, and new ones follow a line that names the format. | Rewriting, which the `Journal` interface cannot do. |
| Wallets and tills | Written anew, and exchanged for the old folder in one rename. | Two renames. Between them a till would start empty, and number its takings afresh. |

## The closing

A balance is right only if no vote of format 1 is still to come, and no signature says that. But links of the two versions refuse each other, so an honest validator that answers has been upgraded.
Whoever settles asks each for the end of its log, and then draws up a statement. A devnet takes the same path, by running its nodes for a moment. Reading the logs from the disks would have needed no ports,
but also a second copy of the rules by which a validator and its witness agree after a crash.

An honest devnet could release a four-to-two split at once. It is held back all the same, so that a devnet shows what a real network does.

## A bank

Its old books have the sums, but may be behind the journal or lost. So the journal is read, for its accounts and deposits, and payments count as the closing has them. That covers a bank that was killed
before it had heard of a payment. Markers play almost no part: a payment went back exactly if the account that the bank derived for it has paid.

## Wrong guesses, and holes found on the way

- **A reader would have sent old pending payments for ever,** since they have no deadline. Validators reject such a bundle whole, and stop serving its sender for 2 s.
- **Old and new ranges shared one index,** so each look at a balance would have listed every old payment above `known`. Each line now has its own tag.
- **A wallet could take its first allowance from a payment that it adopted,** and so sign without having heard the bank's total. It now needs one answer from its bank. Putting the total in the allowance would have cost every payment its bytes.
- **The total alone is not enough.** A wallet that has only its key must also learn which payments are held back, or it pays their bills again. The bank lists them.
- **An old backup called a paid request expired,** because it had looked only at the new line. The test that opens every prefix of a journal found that.
- **Ending open requests at the upgrade** would have been simpler, but their URIs are in customers' hands. They stay open, and are judged by the till that holds them.
- **A till with no old folder called a paid order open,** and would have kept a second payment. It now derives the old reference, and searches for it beside the label. That costs a second search for every order.
  One list for both at the archives would not, but long labels have other stems in the two formats. The old keep and the pay-backs must be read too, or a late payment would count as the sale.
- **The Python example paid an old bill again.** It now refuses an account that has paid in format 1, which is shorter than a second reader of receipts.
- **The bank knew which old payments went back only by a date,** so an earlier one that it had credited showed as `doubtful`. The opening orders now name those.

- **A request that was paid after the upgrade was known only to its own till,** so another took a second payment, and the first till called that a sale too. Any till now counts a payment with the old reference.
  It cannot tell whether that was late, so the holder of the request no longer returns a late one: a payer could have had the goods from one till and the money from the other. Publishing each expiry as a cancel would leave the same race
  until the shop had upgraded. An honest wallet's deadline keeps it from being late.
- **Payments that had lapsed were listed as `pending` for ever.** Calling every open payment of format 1 lapsed would have been wrong for those that are held back. Archives and audits now use the closing's sum, over the logs that they know to be whole.

## What is left

- The bank pays one deposit of 2⁴⁸ to an account in each round trip, so a balance of 10¹⁸ takes 3,553 of them.
