# A bank's markers, pay-backs and floors, once payments have deadlines

Superseded in part by [the treasury](../banks/treasury.md), as to markers and where pay-backs come from. What it says of floors stands.

## Problem

Markers and pay-backs were the same bytes whenever they were made, and never expired. That is what made them safe after a restore. With deadlines, a first marker dated 0 dies at once,
and so does the pay-back of a payment from two hours ago. A proof of death also takes α votes now, so an even split between two markers proves nothing.

## Dates

| Option | Why not |
|---|---|
| The bank's clock | If it is over 30 s fast, validators refuse with no signed time, and the bank cannot start. |
| A steady clock from the last receipt | It saves one round trip after an idle hour, and needs the next option anyway for a first start. |
| **The latest time that validators have signed** | Chosen. If that is over an hour old the payment dies, and the median of its noes dates the next copy. |

Only noes count, and only more than 2β of them, because the yeses for rivals in a proof may be of any age. The date moves only when it has run out, so two copies are rarely alive together.

## Markers

A marker's own time moved into its reference, and the payment's date is no part of the marker. Votes for all copies count together. The ledger's rules did not change:
a marker is a cancel, a cancel has only round 0, and so s yeses still rule out any other at that offset. Where no marker has a receipt or a proof of death, the bank reads the yeses from the offset's release.

## Pay-backs

A wrong guess was that copies on one range would do, since at most one of them is confirmed. But copies that die can take that range at every validator, and then no copy ever gets a yes.
The range is released by then, so each copy starts above the releases that the bank has verified. Nothing is stored: the archives' list of settled points shows both the releases and any earlier receipt.

## Floors

Verifying a proof for every point of every account would mean downloading every receipt of the bank's payers, from each archive. The bank takes a majority's word for how far they hold proofs, which no proof could show anyway,
and verifies only the two receipts that the floor rests on. Asking all archives would let one liar stop every floor.

The bank hears of an account's dead payments and split cancels, and carries the floor for those accounts. It does not hear of a payment to another bank that is confirmed in a later round with no rival.
Validators keep those votes until the holder pays under a higher floor. The last two runs of an account are always above its floor.

The bank's own cancels need points that no limit reaches, so the ceilings for deposits and credits were halved, and a limit stays below 2⁶³.
