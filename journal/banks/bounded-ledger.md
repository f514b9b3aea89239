# What one account can do to a bank's ledger and to a settlement

Superseded in part by [the treasury](treasury.md): a limit now simply stops at the end of the line.

**Problem.** Reading the ledger and the audit for every place where a payer chooses how much work is done, or where a cap changes an
answer, found five. Each was reproduced before it was changed.

| Fault | What it did |
|---|---|
| Void points beyond the limit were made good | An account with 100 cancelled [1000, 2000) under an allowance that these books never gave, and could then spend 1,000. |
| One payment of 2⁶⁴ − 1 | The payee's limit went to the end of the line, and later credits added nothing. |
| A dispute kept 256 payments | Of 1,000 points that 60 validators had stamped, in 2,001 overlapping cancels, none was made good. Each cancel also cost up to 256² steps. |
| `settle` asked about every stuck payment, every time | A payer can leave any number stuck for ever, and each cost two requests to each archive at each settlement. |
| `settle` took at most 8,192 receipts, lowest id first | A payer with lying validators could keep another's payment out of every statement. |

## Points beyond the limit

Dropping them would make the result depend on the order of the news: a bank that is catching up can hear of a cancel before the
credit that funded it. So they are remembered, and count when the limit reaches them. The limit then skips a void range whole, even one
that starts a single point below it. That looks generous and is exact: the points that the account can spend always come to its
deposits and credits. A property test checks just that.

## A line that can be filled

| Option | Why not |
|---|---|
| Offsets of 128 bits | The only complete cure. It changes every format and doubles validators' ranges, for a case that takes a rogue bank. Not built. |
| A largest valid payment | A bank can issue any number. At 2⁴⁰ each, it takes 140 s of the peak to fill a line. |
| Credit only what takes a small share of the room left | The room still shrinks geometrically: 2.9 million payments for a share of 2⁻¹⁶. |
| A share of the line for each paying bank | Safe, but 2¹⁴ banks leave each only 2⁴⁹, which a large merchant in a weak currency could reach. |
| A common part, and then a reserve for each paying bank | Chosen. No honest account leaves the common part, so nothing more is read or written. |

What fits in neither is held, and shown as `held`. It is not paid back, since the payee has a receipt and may have shipped.

## Disputes without a cap

The feed now says which payments are void ([bounded disputes](../archives/bounded-disputes.md)), so the ledger need only count validators for each
point. It keeps that count as stretches. A set of validators in each stretch would be simpler, but a liar that stamps many wide payments
would have every stretch read again for each. So each validator has stretches of its own, which join up, and only its new points are
counted. 3,000 wide payments with 29 liars' votes, over 2,048 separate cancels, take under 70 reads each.

**Left.** The bound is on the total. One honest vote for a wide payment can still raise every stretch under it in one write, during
which credits wait. The store also steps over removed rows until it has merged them away.

## Stuck payments in a settlement

A budget of questions for each settlement would bound the work, but a payer who adds more than the budget each time would delay
others without limit. With backoff, each payment costs a number of questions that is logarithmic in its age, and nobody waits for
anybody else. The register is keyed by when each is due, so a settlement reads only those. The longest due go first, which makes the
cap on receipts a fair queue.

The rest of the audit is linear in the log. One pass takes an account on one core, so a payer who makes most of the log slows that pass.
