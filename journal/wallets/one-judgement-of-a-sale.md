# One judgement of a sale, and giving up as a fact

The rule for two requests of one sale is superseded by [a deadline decides](a-deadline-decides.md), and which payment a sale names by [naming a payment](naming-a-payment.md).

## The problem

Testers (models) found thirteen ways in which a till's word and the shop's money disagreed, most with no fault at all. There were two causes. Giving up was a flag on one till's
disk. And events, states and pay-backs each judged a sale in their own way, from whatever had arrived. We wanted four rules, with any number of tills, restarts, old copies and keys:

1. If any till says to deliver, the shop keeps one payment, unless the merchant refunds it.
2. A payment that a till says goes back does go back, once.
3. An ending never changes.
4. "Nothing returned" is said only when it is known.

`Sale::judge`, in `crates/wallet/src/till/sale.rs`, now gives every answer. It has no I/O and no clock, and `vectors/sales.jsonl` has its cases.

## Giving up

A terminal cannot sign, and a payer can pay whatever the shop thinks. So one till may say `paid` at the moment when another gives up.

| Option | Why not |
|---|---|
| Acknowledge it only once the request has expired | It is no longer giving up. A customer who left and then pays is not paid back. |
| One cancel in the log, and the earlier timestamp wins | Two receipts of one payment can have different timestamps, so two tills can disagree. |
| One cancel, and the payment's `issued_at` decides | The payer chooses that, so an acknowledged sale could still become paid. |
| A notice, and then one of two cancels, "keep" or "give up" | Two tills with the key can sign one each, and a terminal waits for good if the till dies in between. |
| **A notice, and then a decision by the notice's deadline** | Chosen. |

The till that gives up writes its notice and then reads the payments. Any other has a payment and then reads the notices. Each waits until the archives have caught up beyond its
own receipt, by the validators' clocks, so at least one sees the other. No decision by the deadline means none ever, which a terminal can see for itself. No till's clock matters.

Asking costs a round trip, and needs a majority of the archives. Two things keep that from most sales:

- **The reference says whether a request can be given up:** its expiry ends in 999 microseconds. So the format is unchanged, and old payers and archives need to know nothing.
  Only `wallet serve` with the key makes such requests. Without this, each of 200 terminals would ask three archives about every other terminal's sales, and stop when they were down.
- **The process that opened a request does not ask.** It cannot have forgotten. For that, only the same folder may give up, which is told from a copy by a file's inode and time of birth.

A request is given up, and not its label. Otherwise a till that had opened the same label could never say `paid` without asking.

## Two right payments

We first meant to rank them by `issued_at` and id, so that no answer would depend on the order of arrival. That is worse. A customer pays, is served, and pays again with an earlier
date. The one till then says `paid` twice, and returns the first payment. A program that delivers on each `paid` event has given two for one.

No rule can make all tills name the same payment unless each waits, before any `paid`, until the request has expired. So that one thing depends on arrival. A till calls the first
that it hears the sale, and calls the other `duplicate` only when it has the receipt of its pay-back. Its event waits for that for 10 s, and is then `doubtful`. Rules 1 and 2 hold.

## What cannot hold

- **Rule 3, for two requests of one sale.** A payment for another request pays this one if it was issued and had a vote by this one's expiry. It may still lack its quorum then. The till that said
  `expired` goes on saying so, and one that has lost its disk says `paid`. Ruling that out would hold every expiry back for a payment's longest life, an hour.
- **Rule 4, to the instant.** What another device has just refunded takes time to reach a till. `returned` is 0 only if that held within the last 2 s.
- **Lost history.** If most archives have lost a request's lifetime, nobody can know whether it was paid. It ends as `unknown`, once all have answered. A decision that was lost with it is known only to the tills that saw it.
- **A liar's hidden vote.** If a decision has a receipt only by a vote that is in no log, archives count it once the wallet hands it in. They may rule it out before that.
- **A disk that is cloned block by block,** and runs beside the original, passes for the same folder.

## What it costs

Giving up takes two cancels and two questions, and needs a quorum and an account that can sign. A payment that overtakes it waits up to 10 s. A terminal can no longer give up.
After a restart, and at other tills, a sale of `wallet serve` is `paid` only while most archives are up. Opening a sale over HTTP, and reporting one as paid after a wait, each ask the archives once more.
None of this was timed.

## The simulator

`crates/sim/src/shops` runs up to six tills with the real orders and judgement, over a model of the log, the archives and the wallet. It was written after the function, so the old rules
are planted in `crates/sim/bugs.txt` to show that it finds them.

It also found a fault in this design, in one seed of 300,000. Two tills with the key opened one label in the same millisecond, and so made the same request. One gave it up, and the other,
which took it for its own, said `paid` without asking. A program that sends one `PUT` to two servers would often do that. So such a request's expiry is now up to 1 s later, and its lifetime
starts up to 1,000 s earlier, both at random. The reference has no room for more, so two openings in one second still have up to one chance in a million of being the same.
