# Every command after new keys and new nodes, and the manual's procedures

A model that wrote none of it used `fdd0a57e` on networks of six validators, open and closed. Every validator and one bank changed keys. A gateway, an archive and an auditor were added, and
a gateway and an archive removed. Each command then had the founding network file, and most had wallets from before all that. The load average was 85 to 1,200, so the times are no measurements.

## Faults

All are fixed, and each test failed on the old code.

| Fault | Cause and fix | Test |
|---|---|---|
| On an open network with two of three archives replaced, no request expired, and every `pay` and `wallet balance` warned, however often they were run. | Only a pass, an unknown key or an hour's life made a client ask for amendments. Now a node that cannot be reached does too. | `an_open_network_s_wallet_and_till…` |
| With every archive down, `status` said that no validator was sealing and wallets could not pay. `verify`, `audit`, `settle` and `amendment sign` failed, and `follow` showed nothing. | They asked only archives, though a gateway had the keys. A command or a starting node that hears from no archive now asks three gateways. | `with_every_archive_down…` |
| `follow` and `pass` refused an added auditor whom `audit` took. | They looked only in the file. They now ask before refusing. | `an_added_auditor…` |
| With every gateway dead, a wallet's first payment was [slow](removals-keys-and-archives.md#left-as-it-is). | It asked for the new link keys only once the payment was late. It now asks as it turns to the validators. In four alternating runs, the old release build said `No receipt yet` each time, and the new test build took 505 to 588 ms. | `with_every_gateway_down…`, which judges no time |
| The Python wallet timed out on any closed network, and on an account whose key had been replaced. | It had no passes, and ignored `account` and `signer`. | `ClosedDevnet`, `test_a_new_key_pays…` |

I could have had every client of an open network ask for amendments in each run, as on a closed one. That costs each `pay` four requests when nothing is wrong, so it asks only after a failure.

In the manual, the example for adding a node reused the folder of the example before it, which `member init` refuses, and gave the node no network file. It did not say that `member check` and `--from` a folder need a fetched file.

## What held

| Tried | Seen |
|---|---|
| `pay`, also with `--request`, `--batch` and `--direct`; `request`, `refund`, `pass`; `wallet balance`, `list`, `restore`, `reclaim`, `accept`, `terminal` and `watch` | No bill, row or refund was paid twice. A request from before the changes was paid, and later ones expired. |
| `verify`, `status`, `follow`; `audit` with old and new cuts and exports; `settle` with `--receipt` and `--check`; both banks' statements | One cut had one digest from the validators, an old archive and the new one. The bank's closing balance was the wallet's. |
| `wallet serve` and `webhook`, while two validators and the shop's bank changed keys again | 16 of 16 sales were paid and partly refunded on each network, and each was posted once. |
| The SDK's wallet and till on new journals, and the explorer of an old and of the added archive | Bills were not paid again, a sale was paid and another expired, and receipts from before and after verified. |
| The manual, with no systemd or TLS: forming, a lost account key, adding a bank, adding and removing an archive, new keys, each role's lost disk, both of a bank's, a wallet from its key, and stopping everything | Payments went on after each step, and the statement had every one. |
| All of that again, after the six steps of the upgrade from `fb2e9d43` | The same. Both banks printed the same digest, and an old bill was not paid again. |

## Left as it is

- Offline, or `--from` a folder, a founding file cannot check a new key's signature. The error says so. An export does not carry the amendments.
- A client calls the new archives only from its next start. So a `request --wait` that learns that most of its archives are gone goes on waiting, and the same command again ends it.
- With every archive down just after its bank's old key had ended, a wallet could not pay. The command said that it waited for an archive, and the SDK was still waiting after 25 s.
- A removed archive that keeps running says that it is ready. After the upgrade, an archive logs that its index `does not read back`, and builds the new one.
- Once, on a closed network, two added archives had exited within 40 s, and my script overwrote their logs. The load average was over 400. Five repeats with the logs kept showed nothing, so **the cause is unknown**.
- Salvage, lost history and `--vouch-for-disks` were not tried.
