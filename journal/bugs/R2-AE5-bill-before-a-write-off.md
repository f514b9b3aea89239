# A bill that was tried just before a write-off stays pending

*Superseded: [wallets no longer skip lost history](../wallets/no-skips.md).*

**Open.** Found by a tester of the clients (a model).

**How it shows.** A pay-back is lost with history, and the wallet signs a bill on its points. After the `went-back:` deposit and the wallet's skip, other bills are paid and the balance is right.
That bill stays `pending` for good, and the wallet refuses to pay it again.

**Cause.** A skip leaves every open payment below it pending, since it may have been confirmed in the lost part.

**Not tried.** This one was issued after the horizon, so the archives list no receipt for it. But their silence proves nothing, and the validators may forget points below the floor, so no proof of its death can be made.

**Test.** `open-bugs/bill-tried-before-a-write-off-stays-pending.py`.
