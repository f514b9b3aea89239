# Limits, returns and notices, tried together

A tester (a model) that wrote none of this code ran release builds of `7e3661f7` and then `1a0a5cf3` on four cores, at load averages of 30 to 800. The networks were closed, with six validators, and Rust and SDK wallets and tills.
No answer about a payment was wrong, and no money was lost or doubled.

## Finds

| What | How it showed | What was done |
|---|---|---|
| The manual's bound for an honest bank was too low. | It said (1 + t) L if every payment is shown to all validators. With 16 wallets at an empty bucket and no fault, 78,500 was paid where a bucket had had room for 69,799. With faults it was 103,110 for 93,588, and 90,293 for 80,410. A validator that refuses a payment which the others confirm keeps that room. | The manual now gives n / s × (1 + t) L. The bound with liars stands. |
| An SDK wallet's sale dies if every gateway hangs after a notice. | Kill two validators, pay a sale of 12 s, pause both gateways after 5 s, and start the validators. The quorum was back by 7.5 s. All six Rust wallets paid by 11 s, and all six SDK wallets said `dead` at 18 to 20 s. The till agreed. With one gateway paused, all paid. A notice puts the next check off to 2 (2x + 4 s), and a near deadline hastens only the copies for gateways. | It is a known issue. Letting a deadline hasten checks would load the archives in each outage that outlasts a sale, so it needs measuring first. |
| A payment whose wallet stops during an outage no longer goes through by itself. | `corrected-bill-is-refused-though-paid` counts on that, and could not set itself up in 4 of 9 runs. With a pause of 1.5 s before it pays, `82b76446` confirmed the payment after the outage, and both newer builds did not: a gateway that knows of the outage passes nothing on. The repeated command paid once in all three. | The changelog says so. |
| A repeat renews `within_s`. | A bill with 5 s, asked for every 4.3 s at an empty bucket, got a new payment each time, and was paid once after 20 s. One long request ended as `dead` after 6 s. | The shop's page says so. |
| The changelog had three versions of its entry about outages. | Rebases keep both sides of a changed line there. | One is left. |

## What held

| Trial | Result |
|---|---|
| 16 wallets pay bills and sales at an empty bucket. In two of three runs a validator restarts, the limit is halved and restored, a seat is handed over, the quorum pauses, and a gateway, four wallets and the bank are killed. | The last answer for each of 584 bills (47 of them refused for a deadline that was too short), each sale's state and each payer's balance agreed with the banks' books. Payments within the bank took under 1 s, except in the outage. |
| A limit is set, and then lowered below what has been used, under load. | The shop had exactly what was called paid. A newcomer's bucket was as empty as the others'. |
| A holder's refund and the bank's return both wait at an empty bucket. A seat is handed over, the bank loses both disks, a smaller return is ordered, and the limit is lifted. | No more went back than was paid, and each acknowledged return moved once. |
| Returns after partial refunds, after the refund numbered 65,535, and a part followed by the rest. They are repeated after a restart, and after restores from three backups, one of them written by `82b76446`. | Books, both banks' events, statements and both tills' `returned` were exact. The rest after a part gets `return_conflict`, as the manual says. |
| Both gateways show an SDK wallet an old notice, or garbage in its place. | It paid within 2.4 s. |
| One gateway hangs after an outage of 5 s. | Every wallet had its receipt within 10.3 s of paying. |
| The simulator at `7e3661f7`: 200 seeds each of the plain sweep, `--wallets`, `--bank`, `--shops`, `--controls`, `--plots`, `--disks`, `--keys` and `--amendments`. | All passed. None of them sets a limit or orders a return. |

## The scripts of earlier faults and bugs

With [the patch](adapted-fault-scripts.patch), 23 of the 24 fault scripts passed on both builds. The other needs a bank's skip, which is gone. Of the 93 bugs' scripts, nine need the programs of format 1 and were not run. Of the other 84, these did not always pass:

| Script | Result |
|---|---|
| `request-never-ends-after-lost-history` | It failed on both builds. It is AJ1. |
| `one-accounts-split-votes-end-late` | It failed on both, with 10 s and 41 s where 5 are promised. It is a known issue, but the second figure is worse than the listed one. It shared its two cores with other networks. |
| `daily-limit-locks-an-account` | It had no verdict on the first build, [as before](record-at-cbe6ef05.md), and passed on the second. |
| `lone-payment-dies-seconds-after-an-outage` | It had no verdict three times, since the validators started too slowly. On a quieter machine it passed twice, with the same margins as `82b76446`. |
| `live-payments-die-behind-expired-ones`, `restart-hides-a-silence` | They passed on the first build, and had no verdict on the second, on crowded cores. One more run of the former passed on the second build. |
| `corrected-bill-is-refused-though-paid` | See the finds. |

**A wrong guess.** The SDK's till seemed to leave returns out of `returned`. The rig had kept the till's first answer.

**Not tried.** Nobody replayed a notice to a Rust wallet, whose links are encrypted. There were no lying validators, and no more than six.
