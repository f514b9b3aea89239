# T8. An expired sale became paid

Superseded by [a deadline decides](../wallets/a-deadline-decides.md), which fixes the last case.

Status: fixed, but for a payment whose votes straddle the expiry

**Found by.** A tester of the till (a model).

**How it showed.** A second till made a later code for the same label. The first said `expired`, and then `paid`.

**Cause.** Any payment for the label paid every request of it, whenever it came.

**Fix.** Another request's payment counts only if it was issued by this one's expiry, and never once the till has said `expired`. See [the
design](../wallets/one-judgement-of-a-sale.md) for the case in which two tills can still differ.

**Tests.** `an_expired_sale_stays_so_when_a_later_code_is_paid_and_a_paid_one_does_not_reopen`, and `vectors/sales.jsonl`.

## A payment that was held up

A tester of the till's fixes (a model) signed another code's payment before the expiry, and let it through afterwards. A terminal said `expired`, lost its disk, and said `paid`.

**Fix.** Such a payment counts only if its receipt has a vote that is no later than the expiry. (At first [all had to be](R2-J2-fast-clock-expires-a-paid-sale.md).) A till saves that time with each new payment. Orders that an earlier release saved have none, and are judged as they were.

**Tests.** `a_till_that_lost_its_disk_does_not_call_a_request_paid_by_what_came_after_its_expiry`, and "a request stays expired…" in `several-tills.test.ts`.

**Cost.** About 40 bytes for each sale. An earlier release cannot read the new orders.

## Why the last instant is not fixed

Request A expires at E. A payment P for request B of the same sale has a later deadline. A terminal signs nothing, so a till that has lost its
disk cannot learn what it said. It must work A's ending out again from the log. We need three things:

1. If P was final long before E, A is `paid`. Otherwise a paid order that is opened again, or at two tills, ends as `expired`, and is sold twice.
2. If nobody has seen P, A is `expired` soon after E, and not an hour later, when every such payment's deadline has passed.
3. A ends while one validator is silent.

P's terms are the same whether it is sent before E or held back, so only its votes can decide. Move them from before E to long after, one at a
time. The ending changes at some step, where two histories differ in one validator's log alone. Let that validator be silent. A till must end
A all the same, and it contradicts a till that had heard the validator in one of the two histories. Agreeing would take a vote among the
validators on each expiry, which a terminal cannot ask for.

Three rules have been built:

| P pays A if this is no later than E | Tills can differ if |
|---|---|
| Its date | P is held up for any time, or its payer's clock is slow. |
| Its date and its latest vote | One validator's clock is fast, though P was final in time. |
| **Its date and its earliest vote** | Some validators voted for P by E, by their own clocks, but fewer than a quorum. |

The first rule can fail wherever the last can, so the last is kept. `receipts_from_just_before_and_just_after_an_expiry_end_a_request_alike` is expected to fail.
A review found that this shows a fix to be costly, and not impossible. Going by P's date alone, and giving up the second need, would make all tills agree. Every unpaid request would then end an hour late.
No money depends on it. P is `paid` in every till's events, and the shop keeps one payment.
