# A duplicate above the daily limit: the first part has the number 0

## The problem

A shop with a daily limit of 99 was paid 100 twice for one sale. The second payment stayed for good. A script on the real programs showed it with no fault injected.

Other unwanted payments of that size already went back in daily parts, under refund numbers, and the last part had the number 0. A duplicate could not. Every till takes the payment with the
greatest refund for the sale, so the first part would have made the duplicate the sale, and sent the real sale back.

## Options

| Option | Why not |
|---|---|
| Leave pay-backs out of the limit | A thief of the key could "pay back" every past sale. |
| Reserve the high pay-back numbers for parts | This was the plan. But merchants could always choose any number up to 65,535, for instance from a hash. Each such refund in the log would now read as "turned down": the sale would stop being paid, and the rest of it would go back. Older tills would also take the parts for refunds. |
| A new form of reference for parts | Archives, banks, statements and both wallets parse that reference. All would change for one rare case. |
| **Give the first part the number 0, and the later parts the next numbers** | Chosen. |

Number 0 already means "turned down" to every till, old or new, whatever its amount. Only the wallets insisted that it be for all that is left. So no number changes its meaning, and no format changes.

## What it took

- A wallet that is asked for number 0 again, while some of the payment is left, signs the next number. So a till has one call for all of it, and any device can finish what another began.
  The till's list of the kinds of payment that may go in parts is deleted, and so is its function that chose refund numbers.
- A wallet returns a duplicate only while the other payment is kept. A payment that has number 0 is now never "kept", though some of it is left. Without that, a second till would return the real sale.
- A till may have passed a payment as the sale, and later turned it down for one that had a refund. We first missed that its later parts then belonged to no entry in the queue.
  The kept payment now owes them, and is not passed until they are paid.

## Tests

`a_duplicate_above_the_daily_limit_goes_back_in_parts_and_the_sale_stays`, `a_duplicate_that_has_begun_to_go_back_is_kept_by_no_till_and_any_finishes_it`, their twins in the SDK, and two cases of `vectors/sales.jsonl`.
Half of the simulator's pay-backs are now parts. On the real programs the script's till said `paid` and `duplicate`, and 50 went back at once. A raised limit stands for the next day in all of these.

## Cost

An older till with the key takes number 0 for the whole debt, so it pays no later part. Its wallet also counts a payment that is half returned as kept. So all tills that have the key must be upgraded together.
