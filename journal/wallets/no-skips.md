# A wallet does not skip lost history

## The problem

If every archive loses history that the validators have pruned, a wallet may lack the receipts of its own account: it was restored from its key, or its bank paid something back from it. It then cannot know which bills are paid, nor which points are spent.
`wallet restore --skip-lost-history` and the SDK's `skipLostHistory()` took the points below the bank's floor as settled. That rarely helped:

- A floor never covers an account's last two runs. In a trial with four payments of 100, the skip gave up 200 points, and the wallet then waited for ever to cancel the other 200 ([AE2](../bugs/R2-AE2-skip-leaves-a-wallet-stuck.md)).
- A bill that was tried before the skip stayed pending for good ([AE5](../bugs/R2-AE5-bill-before-a-write-off.md)), and kept the SDK from skipping at all.
- Where it did work, the wallet would pay any bill of that time again.

## Options

| Option | Result |
|---|---|
| Skip as far as the bank's sum of what is settled | A sum does not say which points those are, and the wallet would still pay old bills again. |
| Have the bank sign how far the line is settled | A change of protocol, for a case that the premises exclude. |
| Only delete the skips | Such a wallet says `unknown` or `timed_out`, and "ask again", for ever. |
| **Delete them, and tell the holder** | The wallet fails with `history_lost`, and the bank closes the account and moves its money. |

Moving costs a new address. It was tried on real nodes for three accounts whose history was lost, and needs no receipt, because the bank signs the withdrawal from its own books.

## When a wallet says so

A wrong `history_lost` would send a customer to the bank for nothing, so three things must hold. A majority of the archives say that they have skipped history, which they do only for what no node has.
The bank then gives its sum of settled points. And after that, a majority give fresh lists, which with the wallet's proofs explain fewer points than that sum, or leave a point below the floor unproved.

My first version compared the sum with the wallet's first unproved point. That is wrong for a line with an ordinary gap, as when the first payment of a run dies and the next is confirmed. The refusal would then have stopped the very cancel that fills the gap.
So payments that the archives list with a yes count as explained.

The wallet looks when a list has a horizon that it cannot rule out, and when a payment is overdue. The second is needed because a wallet that knows of no gap signs on spent points, and simply gets no votes. It costs one more question to each archive for an overdue payment.
The verdict is not saved, so the wallet pays again if the receipts turn up.

Receipts of format 1 could be given up too. That has gone with the skip. A wallet that lacks them keeps waiting, since a validator's log may still come, and its message names the same way out.

## Old data

A log or journal that holds a skip replays as before. `upgrade/skipped` has one of each, written by the last release on a network that had really lost its history.
