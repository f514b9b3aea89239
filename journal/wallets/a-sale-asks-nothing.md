# An ordinary sale asks the archives nothing

## The problem

Counted through a proxy, `wallet serve` made 22 requests for a sale and the SDK's till 12, nearly all of them to every archive. Each was added to mend a wrong answer. Together they held an archive to about 900 sales a second,
and a till said `paid` two round trips after its payer.

| Question | The fault that it mended |
|---|---|
| Search by label, at the opening and again at each wait | A till that had lost its disk sold a paid label again, or one that was paid under [a lost secret](lost-secrets.md). |
| Search by the label's reference of format 1 | [A restored till did not know a sale from before the upgrade](../bugs/R2-U4-restored-till-and-format-1.md). |
| Search for pay-backs, plain and fresh, and the archives' clocks | [An outcome missed a quick refund](../bugs/R2-sdk-quick-refund.md), or [believed archives that lagged](../bugs/R2-slow-till-believes-archives-that-lag.md). |

## The first two: the till already has the answer

Both searches look for a payment to the shop, and a till takes every such payment. So a till is *abreast* once a majority of the archives' lists have been read to their end and saved, and it stays so until its hearing breaks.
That is when a node reports a gap, or when it has no source at all. A till that is abreast looks in its own orders, and any other asks as before.

Three things were missing for that.

- **A payment with a reference of format 1 left no trace in the orders.** It is now kept as a stray under its old key, and a label that has one is asked about. We had planned to ask on every network that once had format 1, or at every till that had seen such a payment.
  The first would leave upgraded networks as slow as before, and the second would let anyone slow a shop for good with one cent.
- **A Rust till's orders can lack its takings,** if they were moved aside or rolled back, or if the till had no secret yet. The search had covered that up. The orders now hold the mark up to which they have been told, and a till tells them the rest before it is abreast.
  The mark is in the orders' own database, so it goes back if they do. It is saved once in 1,024 takings, which a start then reads again.
- **A replaced key needs no exception.** Its strays come down the stream like any other payment.

## The third: whose moment is `returned`?

| Option | Verdict |
|---|---|
| Say 0 for any payment that is under 2 s old | That is the quick refund again: a caller who asks after a final refund is told 0. |
| Say `paid` at once with a null `returned` | It is true, but every shop that follows the README would ask again, and the requests would be back. |
| Have the stream carry the shop's own pay-backs | Silence on a stream proves nothing, and gateways and nodes would have to route them. |
| **Say 0 only for a payment that was confirmed during the call** | Chosen. |

A pay-back comes after its payment. So if the payment was confirmed after the caller asked, nothing had gone back when it asked, which is all that a fresh list from the archives shows too.
The till needs three things for that: the order had no payment when the call began, the validators' time of the payment is after the call's by the till's clock, and the two clocks are within 2 s when the payment arrives.
It is the rule that `next` already had. Anything else is asked about: an earlier payment, a second payment or request, a stray, a request that another run may have given up.

The shops' simulator has this answer now, with its judge's strictest form of rule 4: no pay-back at all before the question. Its tills answer so even when they lack other payments, as if their delivery nodes hid those, and no seed loses money.

## What is weaker

- A label that was paid at another till, with both delivery nodes hiding that, opens as unpaid until the next visit to the archives. The second payment goes back, as it did when the archives were down.
- A clock that is slow by some seconds makes a payment that is held up for just as long pass for new. A refund in that time is then missed by the one call that was already waiting. `next` had that limit before.
- A shop that polls, and does not wait, still asks the archives once its sale is paid. So does a till whose clock is out by 2 s.

## The two open faults

Neither is ended. [Two tills that have each heard of one payment](naming-a-payment.md#what-is-left) see what an ordinary sale shows, and no question could tell them of a payment that is yet to be made. A till with two honest nodes hears of the other payment before any archive could list it, so it names no more wrongly than before.
[Twin requests](twin-requests.md) are unchanged, since the run that opened a request never asked about it. The simulator and the tests that pin both give the same results.

## Waiting

Each taking woke every open sale of its till to read its order again, and a waiting sale read it 40 times a second besides. A sale now has a bell of its own, and otherwise only looks at the clock once a second.
The inbox is looked at twice a second, with no change of thread, and no longer with each save. That replaced the switch with which the lab had turned its polling off.

An idle till asked each archive for amendments every minute, and a sale asked the bank whether the account was closed, at most as often. One question a minute to the bank now does both, since its answer counts the changes of nodes.
The archives are asked only if it knows of more, or gives no answer. So a bank that answers and is itself behind keeps its tills behind, until a pass is refused or a node is out of reach.
That leaves three visits and one question a minute. The wallet that `wallet serve` keeps open still asks each archive too.

## Numbers

Twenty sales were counted through a proxy with TLS, at each round trip, on a crowded machine. What is left is timers. Waits are medians, in round trips from the payer's start.

| | Requests for a sale, before | At 100 ms; 300 ms | The till's wait | The payer's |
|---|---|---|---|---|
| `wallet serve` | 22 | 0; 0.05 | 3.6; 3.2 | 3.5; 3.2 |
| The SDK's till | 12 | 0.4; 0.2 | 4.8; 3.3 | 5.5; 3.4 |

At 100 ms half of the SDK's were a canvass each minute that showing a pass set off, which was mended afterwards. Its slowest sales took 35 and 16 round trips while the machine's load was near 1,000, and were not looked into.

`request --wait` now opens its till before its request, and gives it 2 s to catch up. By the nodes' own counters, in one run each and without amendments, a paid sale then took 9 requests and an unpaid one 12, where the proxy had counted 41 to 44, and 37.
Five are its streams, and four were about the previous run's payment.

## A till's CPU

The aim was 400 µs a sale, and we cannot show that it is met. The lab counts phones and tills together, so [a patch](tills-on-their-own-threads.patch) gave tills threads of their own, whose samples `perf` counted. That adds two changes of thread to each sale.

| Run | The machine's load | A till's µs for a sale | A gateway's for a payment |
|---|---|---|---|
| 500 a second, 60 tills, few samples | 70 to 95 | About 350 | 591, with the older wallets |
| 1,000 a second, 125 tills | 190 to 230 | About 650 | 321 |
| 1,500 a second, 100 tills, twice | 100 to 120 | 638, 877 | 226, 300 |
| The same, between those two, with reads on the writer's connection and none by the timer | | 765 | 294 |

Against the gateway's figure, that last change gains about a tenth, which is within the noise. The profile is flat. SQLite has a fifth, for two commits and ten reads, and waking threads an eighth.
The next step would be to leave a payment out of the orders until their next commit, since the takings have it and the orders can now be told again. That would also take one of two syncs off the way to `paid`.
