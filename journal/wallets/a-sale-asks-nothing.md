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

Each taking woke every open sale of its till to read its order again, and a waiting sale read it 40 times a second besides. A sale now has a bell of its own, and otherwise looks once a second, for another process's changes or a clock that was set.
The inbox is looked at twice a second, with no change of thread, and no longer with each save. That replaced the switch with which the lab had turned its polling off.
