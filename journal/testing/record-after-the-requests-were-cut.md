# The promises, checked while wallets' and tills' requests were cut

Wallets and tills stopped asking the archives about an ordinary sale, gateways began to hold payments through an outage, and validators and archives changed what they send and store.
Each request that went had guarded against a fault. A model that wrote none of that code read the changes as they came, and tried them with real processes and the real SDK, from `1365d217` to `e46fa9f5`.

**No run lost money or a receipt, paid a bill twice, or gave a wrong answer that was not a known issue.** Three faults of time or load were new.
The runs had four cores of a machine whose load average was between 25 and 1,250, and mostly debug builds. So they judge outcomes, and hardly any time.

## What was found

| | What happens | State |
|---|---|---|
| 1 | A Rust phone pays during an outage. The quorum returns, but the gateway that holds the payment stays cut off from the validators, while another is sound. `pay` waited 26 s more and ended as `timed_out`, where `1365d217` took 0.1 s. It struck 3 to 5 phones of 16 with three or four gateways, and half of them with two. The SDK went on after 1.4 s. A holder that hangs cost the same. | Fixed in `e46fa9f5`. The same trial then took at most 0.8 s, and on an earlier draft of that fix 3.3 s. |
| 2 | A liar is silent to the archives, another validator is dead, and the gateway hides the bundle. The payer shows the SDK's till the receipt, and after 130 s no archive had it. It stood behind an earlier payment, which waited for an archive that was behind to be read to its end. Wallets had covered that up. | Fixed in `1ccce9d1`. The same trial then passed. |
| 3 | One archive hangs, and a phone has one surprise. Every later launch then asked the live archives about its ordinary payment, and took 0.86 s in place of 0.06. | Since `363ae2a5` the live archives are not asked. **Each launch still tries the hung one, and takes 0.6 s.** The SDK was not tried. |

## The record

Some twenty wallets and tills, in Rust and in the SDK, pay, sell, refund and cheat on a closed network while nodes, lines and devices fail at random. Everything that a client is told is compared with the checker's own count of the signed votes.
It is the record of [the last check](record-at-cbe6ef05.md), with these additions:

- TLS, with an authority of its own.
- An upgrade under load and faults, in the changelog's order, after which some devices stay on the older release.
- Buyers that lose their disks and scan an earlier request again.
- Archives that pack a period every 256 kB, and banks that make a backup every 2 s.
- A sale's `returned` must hold all that had gone back 2 s before the call. It was only checked for being too high.

| Seed | Code | Besides kills, pauses, cuts and lost disks | Findings other than lateness |
|---|---|---|---|
| 701 | `1365d217` | TLS, restored phones, two tills | None |
| 702 | `1365d217` | An upgrade from `71bb985d` | Two faults that `71bb985d` is known for, only while it ran |
| 703 | `664f7914` | Slow and cut lines, hiding delivery nodes, restored phones, two tills | None |
| 704 | `d8c0e48e` | TLS, an upgrade from `1365d217`, pruning | None |
| 705 | `d8c0e48e` | Power cuts, several nodes of each role, wrong clocks, banks that lose both disks | None |
| 706 | `9a18f8ad` | TLS, outages, lines, daily limits, two tills | Two that are explained below |
| 707 | Periods, before they were merged | An upgrade, power cuts, 37,000 payments with payrolls | None |
| 708 | Backups, before they were merged | Power cuts, banks that lose both disks | None |
| 709 | `0dc91a8d` | TLS, periods, an upgrade from `71bb985d` | One of the two of 702, only while that release ran |
| 710 | `3d0c9820` | TLS, periods, outages, lines, restored phones, two tills | KW3 once: a till called both payments of a sale paid, and its twin returned one |
| 711 | `e46fa9f5` | TLS, periods, backups, a dead archive, outages, members that reboot together, restored phones | None |

Every run but 702 and 704 had late payments or late credits (B6, D29), with the slowest probe at 2.2 s. Nine probes of 711 took 1.0 to 1.7 s, six of them in the seconds after a gateway, an archive and a validator had started again beside the dead archive. Another trial shared the cores, and we did not trace them.
In a trial with no other load, a dead or mute delivery node delayed no credit beyond 0.2 s, before the changes or after.

In 706, a bank twice seemed to lack a payment that was over 5 s old. The checker dates a payment's end by its votes' times. Those two were stamped just as two witnesses were paused, and no wallet had a receipt before the pause ended, so we take the bank to have been right. The check is unchanged.
In the same run an archive ended by SIGKILL, which neither it nor the rig sends at that point. We did not find the sender.

## Promises that are now worded differently

| | What changed | How it was checked |
|---|---|---|
| F15 | Delivery nodes hand receipts in, and wallets only after a surprise. | With a silent liar and a dead validator, every archive and the payee's bank had the receipt after 2.3 s, where it was 0.1. If the gateway hid it too, that took under 2 s from the validator's return. A repeated bill, `wallet resume` and `accept` each brought it in. The daily checkup was not tried. |
| F23 | A sale's `returned` is as of the caller's question, and a taking's may be older. | The record's new check, for Rust's till. The SDK's was checked only by the scripts of earlier faults. |
| F8, D57, P4 | An archive comes before the validators, a payment may be held, and a slow line's handshakes do not count. | The stories of dead, frozen and cut-off gateways, and finding 1. No slow line was timed. |
| F12, B21 | Cursors outlast an archive's disk, and packing loses nothing. | Banks and tills missed nothing as archives were emptied and rolled back, or killed while they packed. No disk was filled. |
| D45 | A bank's tokens have scopes. | Not here. |
| Removals | A phone learns of one within a day, and a till by its bank's word. | The story of removed nodes. The day was not waited for. |

## Other runs

- The 22 scripts of the last list of faults that were run again passed on `9a18f8ad`, as they had at the start. Of 55 scripts about wallets, tills and upgrades, one showed AJ1, as it does at `1365d217`.
  One has no verdict any more: it needs a daily limit to overtake a payment, and the payment came first at each of four delays that we tried.
- 47 of the black box's stories passed, each on one or more of these commits, and so did the upgrade from format 1 and `local/hidden-votes`. The SDK's payments beside frozen gateways once took up to 1,230 ms, and passed on a later commit. `local/wallets` was late at a load of 100.
  `local/delivery` has no verdict, because we rebuilt the SDK under three of its tills.
- Nine of the lab's new cases ran once on `3d0c9820`, at only 50 a second. None had a wrong answer or lost a payment. The figures are the slowest payer's and till's, in ms.

| Case | Of all payments | From the quorum's return |
|---|---|---|
| `real-kill-archive` | 43, 48 | |
| `real-hang-gateway` | 353, 357 | |
| `real-hang-delivery` | 39, 219 | |
| `real-stutter-witness` | 21, 25 | |
| `real-flapping` | 448, 526 | |
| `real-limping` | 385, 391 | 239, 260 |
| `real-outage` | | 553, 582 |
| `real-outages` | | 133, 113 |
| `real-outage-kill` | | **1,015, 1,369**, which include the 765 that a validator took to vote again |

The outage's cases first let each phone pay every 5 s, so a "new" payment waited for its own phone's backlog. They now give each payment a phone of its own, and `real-outages` keeps phones that pay again.

## Tests that others changed

All that we read are as strict as before, but for three.

| Test | What is weaker |
|---|---|
| The dispatcher's test of a ten minutes' outage, which is itself new | With the fix of finding 1 it allows 153 copies for archives, where it allowed three. So a waiting wallet's work grows with the outage again, though not with the number of nodes. |
| The SDK's `removal.test.ts` | The phone learns of the removal at its checkup, and not at its next payment. The manual says so. |
| The tills' "the archives check the last node" | One archive does, where all did. The promises say so. |

The gateway's `expired_payments_take_no_room_from_the_rest_of_the_backlog` had been replaced by a weaker test. `a435cabd` brought it back.
`a_wallet_remembers_every_payment_that_left_it` was wrong: with no archive, a repeated bill rightly ends as `unknown`. It now takes that answer only with the id of the payment that the wallet holds as confirmed.

## What could not be judged

No limit of time at 80% of capacity, nothing with 150 validators, and no liar that signs false votes beside real clients, but for one that withholds. A bank that hangs delays the payments that need a new allowance for as long, by design, so the aim of a second under any one node's fault cannot hold for those.
