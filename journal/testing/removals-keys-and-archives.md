# Removed nodes, new keys and paying through archives

A model that wrote none of it read `2872067f`, `d78abe54`, `0a29ac7d` and `23d1390c`, and then used `f2d89ccc` as an owner or an operator would.
The networks had six validators. The machine's load average was between 30 and 900, so the times here are no measurements.

## Faults

All are fixed. Each test failed on the old code, except the last, whose fault was seen by hand.

| Fault | Cause | Test |
|---|---|---|
| An archive of a closed network crashed when it was removed, which the black box found. By reading, the veiled body was in its journal by then, and **one lying validator could have done that to every archive.** | Its links had its key, and its follower had none, and so took veils. Both now take the same options. | `an_archive_takes_no_veiled_body…` |
| After a validator's change of key, `wallet accept` said that a true receipt was none. `wallet list` left out money that had come, with no warning. `wallet balance` was too high, and blamed the archives. | The check failed and began a fetch, and the command exited first, every time. | `short_commands_wait_for_a_key…` |
| A wallet called its log damaged. | A wallet and a till in one process share their keys, but only the one that was opened last saved them. | `a_wallet_and_a_till_in_one_process…`, `a_folder_that_lacks_a_key…` |
| An SDK till could not read its own takings offline. | It did not save such a key. | `keys.test.ts` |
| A removed archive of a closed network was handed every receipt, even by a till that knew of the removal. A wallet that only paid never learned of it. | Only calls with a pass were checked, and posting a receipt needs none. | `a_removed_archive_is_handed_no_receipt`, `removal.test.ts` |
| A removed gateway was sent payments by open wallets, banks, the SDK and edges. | They kept the lists with which they had started. | `an_open_wallet_and_a_bank_leave…`, `a_closed_network_s_edge…`, `removal.test.ts` |
| A removed auditor's `follow` waited in silence. | It was sent only veils. It now exits and says why. | `a_removed_auditor_s_reader…` |

The first test failed four times of four against the old release build. It passed twice against the old test build, perhaps because a panic there ends only its thread. So it now reads the archive's log too.

**Waiting for a key.** I could have made every check block on an unknown key. But any gateway can name one, and would then hold up a wallet's payments. So only callers with no next try wait (`once_learned`),
and an archive's false key delays only that archive's answer. A forged receipt that names an unknown key now takes `wallet accept` 2.4 s to refuse.

**Learning of a removal.** On a closed network, a wallet now asks for amendments when it first offers an archive a receipt. That is after the payment, and costs each run of `pay` a small request to each archive and to one gateway.
If one of those hangs, the command stays until 850 ms after its start. The removed node still sees that one run's payment.

## What held

| Tried | Seen |
|---|---|
| A network from format 1, on which all six validators and both banks then change keys. An archive, a bank, a validator and a witness go back to backups from before that. Then both archives, and both disks of both banks, are emptied. | Both balances were exact. Four statements checked from every source, and offline with a fetched file. There was no evidence. |
| There, wallets from a backup of either format, and from the key alone | No bill of either format was paid again. |
| 138 rivals with split votes, while every archive is away. All validators change keys at once, both banks' keys end, and an archive loses its disk. | All had ended 3 s after the nodes were ready. The audit, the statement and two running readers each had 2,297 confirmed. |
| Two and three devices pay 40 bills each at once, their own or the same | Each bill was paid once, with no error. The slowest command took 0.8 s. |
| `pay --within-s 5` during 8 s in which two or all validators are frozen, or three or all are dead | One receipt and three proofs of death. Each verified, and the balances agreed. |
| 200 terminals on one account, each a process that waits for its own sale | Each named the payer's payment, and the till with the key showed 200 sales. One took a receipt with no archive, bank or delivery node up. |
| An archive's payment routes, given empty, cut, padded, forged, nested and oversized bodies | Each was refused at once, and 64 MiB by closing the connection. A batch with both a forged and a true copy of one payment gets no receipt for it. |
| No gateway: 2,000 bills at once, and 100 SDK wallets with five each | All were paid. |
| No gateway, and 900 connections that post replays, forgeries or batches of forgeries to the archives | Honest payments took at most 0.43 s. An archive grew from 59 to 247 MB. |
| No gateway, and two of three archives hang, stream without end, or give garbage, another's receipt, a false death, false holes, `busy` or 401 | All 81 payments had their receipts within 0.74 s. No payment route was shown a pass. |
| A revoked allowance, with the bank up or frozen for 5 s | It cost one dead payment. With the bank frozen, `pay` gave up after 3 s for want of a pass, and the SDK waited. |
| 3,000 stand-alone payments a second, through 5 s with no quorum, a dead gateway and a liar | All 53,365 honest ones were confirmed, with no violation. New ones took **over a second** for 4 s after the outage. |

## Left as it is

- With every gateway dead, and a founding file whose validators had all changed keys, a Rust wallet's first payment took 1.2 to 1.3 s. It learned the new link keys only once the payment was late. That has [since been fixed](every-command-after-amendments.md#faults).
- `migrate --dir`, run again after a bank's change of key, asks for `amendment fetch`.
- `0a29ac7d` was only read. Holes with a liar were not tried on real processes.
