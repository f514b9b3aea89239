# Wallets, tills and banks once more

A tester who wrote none of them ran the programs of `4b2e675`, with six validators, on a shared machine. No bill was paid twice, no outcome changed, and no money was made or lost.

## Found

The scripts belong in `reproductions/wallet`, and each comes with its fix. Each showed in every one of at least two runs.

| Script | What was seen | Cause | Control |
|---|---|---|---|
| `late-payments-hold-a-request` | Twenty late payments kept a request open, and none went back in 60 s, with archives 200 ms away. The SDK did the same. At 1.6 s one payment was enough. | Each attempt fetches every receipt again, one by one, within one deadline. | All go back if only one has the right amount |
| `mirror-named-again-returns-nothing` | A shop lost its folder, started its till, and then named its mirror again. A late payment went back only after the till's next restart. | A running queue does not notice a new mirror. | Paid back if the mirror is named first |
| `sdk-own-archives-stop-pay-backs` | An SDK till that was given its `archives` paid nothing back to another bank while the network file's were out of reach. | It asks the file's archives for amendments. | Paid back within its bank, or with the file's in reach |
| `archive-that-missed-a-suspension` | With the archives down in turn, a till signed a pay-back that validators refuse. The shop could not pay, even after cancelling it, and a paid request stayed open. | Since `59d535c`, `catching_up` counts as no suspension. | The shop pays if the other archive stays up |
| `list-hides-lost-payments` | `wallet list` left out paid bills after a backup or with only the key, and gave no warning. | It does not ask whether the wallet is complete. | Listed after `wallet restore` |

## Held

- **Standing faults.** Six stories ran in Rust and in the SDK: a sale with a refund, an expiry with a pay-back, a new account, a restore from the key, a snapshot, and a payment to no account.
  Each ran once under each of seven sets of faults. Those had an archive down and the other restarted or emptied, a validator and a gateway down or paused, both banks restarted or without their data folders,
  and archives or banks that took 1.2 s to answer.
- **Many commands on one shop's folder.** Two runs of 100 s had 645 requests, 846 payments and 684 refunds and pay-backs. Commands and the till were killed by chance, and nodes were killed or paused 86 times.
  Each request had one outcome, all that was not a sale went back exactly, no taking changed its number, and every balance was exact.
- **A history of 1,500 payments** came back from the key with the exact balance. Rust took 3 s. The SDK's `restore` ran out of patience twice, and finished at the third call.
- `one-archive-away-stops-pay-backs` passes in Rust and in the SDK.

## Leads, from reading only

- The SDK's wallet also ignores its `archives` when it asks for amendments, so it may never learn of an added or resumed bank. It was real, and [is fixed](../bugs/N-wallet-forgets-amendments.md).
- On a snapshot, `refund --amount` with no `--number` may show the lost run's refund of that amount, where a second was meant. It was real, and [is fixed](../bugs/N-wallet-list-hides-lost-payments.md).
- A label that is opened again before its mirror is named may fall back to the mirror's earlier expiry. It was real, and [is fixed](../bugs/N-till-mirror-named-again.md).
- The explorer, the browser's journal and a bank's recovery were only read. No run had a liar, a wrong clock or 150 validators.
