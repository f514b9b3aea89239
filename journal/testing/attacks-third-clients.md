# Attacks on wallets, tills, the SDK and a bank's API

By a model that wrote none of them, on the release programs of `2fd76a4`. Each run had a devnet of its own, with six validators, on a shared and busy machine.
No bill with a reference was paid twice, and no money was made.

## What broke

Each showed in every one of at least three runs, and not with its trigger left out. The scripts belong in `reproductions/wallet`, and each comes with its fix.

| Script | What was seen | Cause |
|---|---|---|
| `paid-in-time-but-expired` | A request whose payer had a receipt 9 s before the expiry expired. A running till, in Rust or on the SDK, paid the sale back, and one that had been off kept the money. The archives were paused while two validators were restarted in turn. | An archive's `caught_up_to` is that of any quorum of logs, and its list by reference leaves out a payment of which it holds four votes. It said ok when the archives were restarted and not paused, and when the payment went by a gateway that stayed up. |
| `suspended-shop-is-locked` | At a suspended bank, a stranger's cent in the wrong amount stopped a shop's payments within that bank, and a request that was paid in time stayed open. | The till signs a pay-back that validators refuse, and signs it again after a cancel. Bills and keeps wait for its votes. |
| `balance-ignores-horizon` | While a restored bank gave a low limit with a `horizon`, `wallet restore` and the SDK's `balance()` showed it as the balance. | No wallet reads a bank's horizon. |
| `accept-denies-a-sale` | While the bank was down, `wallet accept` said that a payment had not paid its request, which it then paid. | It prints `undecided` as a no. |
| `pay-backs-hold-the-wallet` | While a till owed a pay-back that the shop could not afford, each `pay` took 2.5 s. | Every attempt keeps the wallet locked for 3 s. |
| `sdk-added-bank-waits` | With one archive paused, the SDK took over 2 s to pay a customer of an added bank. | It waits for every archive's answer about the amendment. |
| `empty-reference-pays-twice` | `pay --reference ""`, run twice, paid twice, against its help. | An empty reference names no bill, and is not refused. |

## What held

- **The SDK with many calls at once.** Three runs of 70 s had 1,129 confirmed payments: bills, repeats, payments with no reference, prepared and cancelled ones, refunds, requests and restores,
  with random time-outs, and wallets closed in mid-call. In two, nodes were paused by chance. No bill was paid twice, none that threw `not_signed` was paid, no outcome changed,
  what was unwanted went back, the till showed each payment once, and both balances were exact.
- **Old histories.** Four runs of 100 s had 562 payments, with the wallets' clocks moved on by hours, so that three ended with floors above zero. The journal was put back or emptied 53 times, and
  the Rust wallet used the same key in between. No bill was paid twice, and a restore from the key gave the exact balance.
- **Deposits.** 900 orders under 150 names, with rival amounts, while the bank was killed 19 times. Each name had one amount accepted, and the limit rose by their sum. Odd names and amounts were taken once or refused.
- **3,000 wrong payments to one request.** The shop's own payments then took up to 1.2 s, and none failed.

## Leads

- Seen once: a payment that the bank had paid back, because the account was not open yet, was later shown as received by `wallet accept` and `watch`. The operations guide says to open an account before its address is given out.
- Read: `refund` opens its wallet with no queues for the archives, so it hands over no receipt, and gives no warning.
- Read: `accept` leaves its receipt in the inbox if any process has the till open, even one that is about to exit.
- Read: `request --mirror` on a mount point whose disk is missing makes a new mirror there.
- Read: `BankOperator` repeats an order only after `catching_up`, and not while the bank restarts.
- The explorer was only read. It searches for a text reference such as `0xdead` as bytes.
