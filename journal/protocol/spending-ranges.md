# Money as ranges

Superseded in part by [noes and later rounds](../endings/validator.md), as to how a dispute ends. Ranges stand.

This was settled before the code was written. Only the first option's cost was measured; the rest is argument.

## The problem

Validators that never talk to each other cannot agree on a balance. Each must still refuse a double spend alone, and one
that has missed ten minutes of the peak, 72 million payments, must be of use again at once.

## Options

| | What is wrong with it |
|---|---|
| Balances and sequence numbers, as in FastPay | Every validator must be shown every payment's certificate, in a second round. Its reference code cost each of 150 validators 2,830 µs a payment with nothing on disk, and a certificate was 9.9 kB. A validator that was away must catch up on an account before it votes for it, a payer has one payment in flight, and a split vote locks the account. |
| Stamp everything, and let readers work out balances from the log | Order is partial, so two readers could disagree on which of two concurrent payments overdrew. A receipt would prove nothing alone. |
| **A payment claims a range of all that its account will ever spend, under a limit that its bank signs** | The bank is trusted for that limit, and money received can be spent only once the bank has raised it. |

## Why ranges

Validity needs no state, and the only rule with state, "no two stamps overlap", needs only the validator's own past. So a
validator that was away votes at once, payments may arrive in any order, a replay overlaps itself, and a conflict holds
up one range and not the account. The state is usually one merged range for each account.

## What it costs

- A second signature in every payment: see [allowances.md](allowances.md).
- Missed payments leave holes, which a validator must not close by its own choice, since that would strand honest money.
  So payments carry a floor, and an account's holes are [limited](../validators/holes.md).
- Money whose vote has split comes back only by a [refund](refund-rule.md), and some splits stay contested for good.
