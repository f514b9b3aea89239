# The example checkout keeps an undecided order

## The problem

In Chromium, with the quorum away, a customer paid and the code's time ran out. The page then offered "New order", which forgot the sale, so nobody learned that it ended as paid.
A refund's error was also overwritten by the next news of the sale, which was "Paid, and final". Both came from one cause: each step wrote to the screen when it happened, and the last writer won.

## Options

| Option | Why not |
|---|---|
| Hide "New order" until the sale has ended | With most archives down, a code cannot be proved to have expired, though sales still work. One customer who left would close the shop. |
| Keep the button, and show a notice later | A notice is overwritten as the error was, and is lost at a reload. |
| **An order is an object that follows its sale, and the screen is drawn from the orders** | Chosen. |

An undecided order can only be put aside. It stays in a list, across reloads, until the cashier has opened it and seen its end. A refund that was asked for is saved with its order, and the page says that it has not gone through until that much has gone back.

"the checkout's cashier hears of a late sale and of a refund that failed", in the explorer's tests, does all this in Chromium. On the earlier page it fails at the "New order" button.
