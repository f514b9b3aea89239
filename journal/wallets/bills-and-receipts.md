# Bills and receipts that outlive a backup

Superseded in part by [A wallet as one state machine](../endings/wallet.md), as to how an old copy catches up, and by [checkups](checkups.md), as to when a wallet hands a receipt in.

## A restored wallet paid a bill twice

**Problem.** A check from outside paid a bill, let a later payment raise the floor past it, restored the wallet, and paid the bill again
with every archive up. Restoring dropped what was below the floor. Looking for the class gave three more ways, each a limit that changed an answer:

| Limit | What went wrong | Now |
|---|---|---|
| The floor | As above. | The whole history is kept. A payment below the floor is `past`: it is not sent again, and its proof is fetched only if its bill is asked for. |
| 100,000 payments, in memory and in a restore | An older bill was paid again, with no backup involved. | Nothing is forgotten. |
| 250 ms for the archives | One that answered in 600 ms came too late. | Every archive is waited for, up to the 3 s that any request gets. |
| One question at each opening, about the 8 highest payments | A wallet that had paid while the archives were down never asked again, and its own new payments hid the older bill. | The log notes from where it is unchecked, until every archive has answered. |

The first, third and fourth were tests that failed. The second was found by reading, and its test was written with the fix.

**Options.** An archive could index payments by payer, payee and reference, so that the wallet asks about one bill. That needs no memory, but
costs a query for every bill and an index at 120,000 payments a second. Reading history costs one short page at each opening, so it was kept.
Neither the index nor the memory was measured. By the types' sizes, a wallet holds about 600 bytes for each payment that it has ever made.

**The price** is that an archive that hangs delays the first bill after opening by 3 s, where it was 250 ms. Taking the first answer would be quicker, but
the quickest archive may be the one that lies. While a listed archive stays away, each opening reads back to where it was last heard.
The 3 s missed the promise of one second, and [are now 750 ms](frozen-archive.md).

An archive's history has no page limit. It gets 3 s, and 3 s more for each 100 distinct payments that it has listed, which it cannot forge.

**When no archive answers,** a wallet with no sign of being old goes on paying. One that knows that it is a copy, or has met a payment of its own that it
did not know, still signs nothing new: its next range is probably taken, and only an archive could tell it so.

## A receipt verified, and was never credited

**Problem.** A liar's vote was in the receipt and in no log, and the payer raised its floor at the other validators. Only posting the receipt to an archive cured it, and nothing did.

One forwarder now serves tills and wallets. Its queue is the receipts that they have saved anyway, plus a note of how far each archive has got.

- **Posting every receipt** would have each archive check 120 signatures for every payment. So it asks for the payment's state a second later, and posts only if that is not `confirmed`.
  That is still one small request to each archive from each side of a payment. It was not measured at the peak.
- **Every archive, not one.** The one that showed the till a receipt may hide it from the bank.
- **Payers too.** An honest payer raises its floor after an hour, which does the same harm if the archives were down for that long. `pay` exits at once, so its receipt is forwarded when the wallet is next used.
- **A refused receipt steps aside,** so that one payer cannot hold up a till's other credits.

A payer hands a receipt to the till's inbox, which is a folder of files, so that this works whether or not another process has the till open.

## Where else one party decided how much work was done

- An archive that repeated one receipt made the Rust till write and sync for each repeat. Cursors are now saved only together with a new payment.
- Each death scanned every payment of the wallet, and so did each request to fill holes. Both now use an index.
- Only the first 256 rivals in a proof of death were checked for being unknown. All are.
- **Left:** a till takes an archive's stream in order, so a flood of real payments delays the next by the time it takes to verify them; a receipt that is handed over goes round that.
  The SDK's wallet still looks through its whole history for each payment.
