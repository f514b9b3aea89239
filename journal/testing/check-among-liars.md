# The promises, checked among liars

A model that wrote none of the product made these runs with release builds. The verdicts are model-labelled. The last code is `a81767fc`, after which only the lab's real tills changed, which no run here uses.

**No client got a wrong answer, no bill was paid twice, and no money was lost or stuck.** The product broke B6 in two cases that `71bb985d` kept, and one wallet gave up too early.
The machine was never quiet: the load average was 100 to 800 on 32 cores, and 200 to 400 during the last runs. So **no time under heavy load was shown to hold**, and most lateness proves nothing either way.

## What is promised, and what checks it

[The list](../../docs/promise-list.md) has 95 rows that the black box judges, and `report.md` names each one's checks. [The page on checks](../../docs/checks.md#what-the-black-box-does-not-check) now names what it leaves out. Nothing at all runs the systemd unit, or streams behind nginx.

| This release added | The black box had | It now also has |
|---|---|---|
| One request to pay, and none to be paid | Nothing | `a-sale-takes-one-request-from-*`: 20 sales made 20 requests, beside the till's questions of once a minute |
| Expiries through delivery nodes | Only honest nodes | `delivery-nodes-forge-an-expiry-for-*`: five forgeries, and a control with most archives' keys, which the till must believe |
| Notices of outages, and held payments | No lie about either | `a-gateway-lies-about-outages`: nine tricks before, in and after five outages, against the limits of the manual |
| Cold storage, and `audit --since` | Nothing | `a-cold-payment-*`. In all five combined stories, a chain of periods must have just what a whole audit has. |
| Handovers (D66) | No lying validator at work | `seats-pass-while-a-liar-*`: an honest seat and then a liar's pass on, and every quorum then needs both newcomers |
| The limit on outflow (D67), and returns (D68) | Each with honest nodes and local history | `a-cold-payment-*`: the return waits for the limit while its bank loses both disks, beside a lying validator and a dead or lying archive |
| Tokens' scopes (D45) | `each-token-does-only-its-job` | |

In the five combined stories, `pay`, the SDK's wallet and till, and two `wallet serve` work throughout, are killed, and lose all but their keys. Each run had 360 to 630 bills and sales. Four also have the lab's load of 500 a second.
The checker verifies the wallets' receipts with its own code. In the end every answer must agree with the archive's lists, the shop's events and the banks' balances. Only the story of expiries has a control, so the others have not been seen to catch a planted bug.

## The runs

**`promises release` was not run from end to end.** On eight shared cores its first heavy run had not funded its accounts after twelve minutes, so it was ended, and its parts ran side by side. So we do not know how long the command takes.

| Code | Runs | Passed | Only late | Other |
|---|---|---|---|---|
| `df7e9d70` | The 90 stories that judge no time, in 33 minutes | 88 | | `features-together-1` and `-2` |
| `df7e9d70` | 36 timed stories, the SDK's timed tests, and `migrate/format-1` | 35 | `crowd-beside-a-payer`, `cut-off-gateways`, `sdk-timed` | |
| `df7e9d70` | Seven `local` runs, and `heavy/ten-minutes` | | The seven | `ten-minutes` (D4) |
| `df7e9d70` | The nine new stories | 8 | `a-gateway-lies-about-outages`, by 28 ms once | |
| `4da78f6c` | Five `local`, two `heavy`, four `overload` and two stories | 5 | The five, `posted-receipts`, `slow-quorum` | `memory` (D48) |
| `a81767fc` | The 55 older stories that judge no time, and that CI leaves out, but for `features-together` | 55 | | |
| `a81767fc` | The nine new stories, and `features-together` with its three seeds | 12 | | |
| `a81767fc` | The four that had been late in a light run | 2 | `cut-off-gateways`, `slow-quorum` | |
| `a81767fc` | Seven `heavy` runs, on eight cores (`ten-minutes` on two) | `posted-receipts` | `memory`, `power` and the three of the whole scheme | `ten-minutes` (D4) |
| `a81767fc` | Six `local` runs, on six cores | | `closed-sdk`, `closed-new-keys`, `delivery`, `checkouts` | `closed-splits-and-crashes` (E2), `splits-and-liars` (E1) |
| `a81767fc` | The two rebounds, and `courier-timers-starve` | | | Not carried out: six cores did not carry their load with no fault |

So 87 of the release's 162 runs were made on the last code. Most of the others passed on `df7e9d70`.
In the `local` runs the recorder itself was seconds late. The slowest payers of the whole scheme took 1.1 to 3.3 s, and in `power` 23 s, which began before its fault.
In `memory` payers took at most 465 ms, but the reader with the default memory was up to 9.5 s late. [That has been seen](release-check.md#findings), at 1.6 s, and we cannot say how much of it was the load.

## Faults of the product

None of these was fixed, since they were told from the load only after the last change. All are in the known issues.

| What | How we know | Cause |
|---|---|---|
| **B6.** With two gateways of four cut off, a payment takes 1.1 s. | `stories/cut-off-gateways` gave 1,037, 1,125, 1,114 and 1,117 ms. In turn on the same cores, `71bb985d` gave 624 and 625, and its nodes with today's lab 626. | It is in the nodes. We guess that a gateway holds a payment before it knows that it is cut off. |
| **B6.** Payments are late in the second in which a needed validator turns 800 ms slow. | In three runs of `overload/slow-quorum`, 211 to 355 payments took up to 2.1, 1.6 and 3.7 s. The one run with a table had all of them in that second, where `71bb985d` took 901 ms. That release failed the run too, by up to 281 ms in later seconds, on starved cores. Today's nodes with the old lab took 1.3 s. | Not traced. We guess that the first silence passes for an outage. |
| **E2.** `pay --timeout-s 150` ended as `unknown` after 6 s. | In one of two runs of `local/closed-splits-and-crashes`, just after every node had been killed. It said that "no pass could be had from the account's bank", which answered `catching_up`. The device's next payment went through. | The Rust wallet's question about what its key has paid does not outlast that refusal. `df7e9d70` gave the same error once. |
| **D48.** A reader with `--memory-mib 16` took 85 MiB, where 80 are allowed. | `heavy/memory`, while the reader was 40 s behind. It fell to 66 once it had caught up. | Not traced. In the second run, whose payers were prompt, D48 held. |

## Faults of the check

| Run | Cause | What was done |
|---|---|---|
| `features-together-2` | Each repeat asked for a statement up to a new moment, and gave the bank 5 s for what takes four. The answers were not recorded, so this is inferred. | It repeats the same period, and records the answers. |
| `features-together-1` | A restarted server said `paid` with no `payment` while two archives were cut off, as the shop's page allows. The story then hung as it ended, for a reason that we did not find. | It asks again, and the sale must stay paid. |
| `heavy/ten-minutes`, twice: 47 and 1,263 payments that were sent again got `busy` | The recorder allows 10 s for all 3,009, and on two cores needed 46 s to send them. So those that failed had one attempt. Each had got its receipt again earlier. In the second run no new payment took over 459 ms. | Nothing. The time should count from each one's sending. |
| `local/splits-and-liars` | It requires that the lying archive is asked for an expiry, and no till asked it. We blamed the delivery nodes, but this network has none. The liar never gave a stream its first page, and a till now asks nothing more of such an archive. | The liar sends one empty page. Tills then heard 9 to 13 false expiries in 45 s of each of three records, and none before. The check is unchanged. |

CI runs both mended stories. Another model read the two changes, and found them as strict. The new stories were corrected while they were written: an emptied archive is not ready beside a dead one, a validator that has forked halts when it restarts, and a till asks an archive once a minute. So a liar can hand its seat over only if it prepares the folder out of the archives' reach.

## Tests that others changed

| Change | Verdict |
|---|---|
| A delivery node's 202 with one empty page | As strict. A revoked pass got nothing else in 64 requests, with one, two and three archives paused. The black box's outsiders took that page for an answer, and now ask again. |
| A fresh feed names undecided payments | As strict for the promise. |
| Two tests of an archive that missed an addition | **Weaker,** on purpose. The changelog says so. |
| Three fault scripts | Two change only their set-up. The one about a bank's skip now deposits the balance that it checks, since the skip is gone. |
