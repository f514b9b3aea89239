# Wallets, tills, the browser and the explorer

A tester who wrote none of them ran the programs of `70e472ec`, with six validators, on a shared machine. No bill was paid twice, and no money was made or lost.

## Found

The scripts belong in `reproductions/wallet`. Each showed at least twice, and never in its control.

| Script | What was seen | Cause | Control |
|---|---|---|---|
| `sdk-till-on-a-foreign-journal` | On a test network's journal, the SDK's till called a live order `paid` that nobody had paid. On another account's it never showed a payment. A wallet that had signed nothing showed another account's balance. | No journal names its network and account. | An empty journal |
| `refund-by-hand-is-refused` | A till that was held up said that a late payment could be refunded by hand, and `tallyline refund` refused. | The command fails on an undecided payment. | The SDK refunds it, and the command refunds a wrong amount |
| `pay-back-of-a-fast-clock` | A till ran for 12 s with its clock a day fast. With the clock right again, a paid request stayed open, in Rust and the SDK, and the Rust shop could not pay. | It had signed a pay-back that validators refuse as early, and only cancels give way. | A right clock |
| `explorer-counts-cancels` | After a restore, the explorer listed 9,999.00 EUR as received by an account that nobody had paid. | Its lists do not mark cancels. | No restore |

## Held

- **The browser's journal.** Two wallets and a till with a mirror ran in Chromium for 100 s, twice, through 75 page loads and 27 kills of the browser. All 147 requests had one outcome,
  all 144 takings kept their numbers, no bill was paid twice, no journal was refused, and the balances were exact.
- **A shop's full disk.** Two runs of 100 s in Rust and two in the SDK left it 0 to 3 free pages for most commands. With room again, nothing needed repair. Outcomes and numbers stayed,
  what was unwanted went back, and the balances were exact.
- **Odd text.** The Rust wallet paid 13 oddly named requests of the SDK, and the Rust till found each paid. Of 17 odd names for deposits, 14 counted separately, and the SDK got an error for `.`, `..` and the empty one.
- **Only read:** searches that go on where they stood, the joining of two records of a label, and a bank's orders and markers.

## Leads, from reading only

Tests later showed the first four to be real, and they are fixed: [1](../bugs/N-wallet-retried-refund-pays-twice.md), [2](../bugs/N-till-partial-refund-as-pay-back.md),
[3](../bugs/N-bank-deposit-beside-a-marker.md) and [4](../bugs/N-sdk-killed-while-copying-mirror.md).

- `refund --amount` with no `--number` times out, a running till finishes it, and the same command then makes a second refund. Its help promises no more.
- The SDK's `refund` takes number 0, which is the till's. A partial refund with that number may pass for the whole pay-back.
- A deposit under a payment's id is taken while a marker that would send that payment back is undecided. If the marker is then confirmed, both count.
- An SDK till that is killed after copying its mirror's requests, and before noting that, may not look at earlier payments again. That needs an earlier run without the mirror.
- No run had a liar or 150 validators, and none of the runs that held had a fault of a node.
