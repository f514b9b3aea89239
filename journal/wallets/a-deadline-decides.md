# One code's payment pays another by its deadline

## The problem

A sale can have several codes: one from each till, or a new one after a till has lost its orders. A payment for code B paid code A too, if it was dated and had a vote by A's expiry.
Two receipts of one payment hold different votes, so one till could call A `expired` and another `paid`. A pinned test showed it, and the simulator's judge had an excuse for it.
Three earlier rules had each moved the instant at which tills differ, and [an argument](../bugs/R2-T8-expired-becomes-paid.md) showed that any rule on the times of votes must have such an instant.

## Options

| Option | Why not |
|---|---|
| A code ends by its own payments alone, and "the sale is paid" is another field | This was the plan. But the manual tells a shop that has lost its orders to open each label again, and promises that a paid one says `paid`. Every existing program would have shown a new code for a paid sale. |
| The same, but a label's answer switches to the code that was paid | A restored till would then say `paid` after the original said `expired`, for any later payment. That widens the fault for whoever reads only `state`. |
| Compare the payment with the time at which A was opened | It only moves the instant once more. |
| Wait for all validators when votes straddle the expiry | A till that sees no receipt does not know that there is anything to wait for, and a dead validator would keep such a request open for good. |
| **The payment's signed deadline is no later than A's expiry** | Chosen. |

The deadline is in the terms, so every till reads the same. It keeps the case that matters: a label that is opened again, for the same lifetime, expires later than its first code did.

The rule alone is not enough, which we nearly missed. Such a payment can be undecided at A's expiry, with a silent validator, and be confirmed in a later round. So an archive now signs A's expiry only once every such payment has ended.
It already read them, since its index lists a sale's payments together. A till searches by label after each statement, and so finds the confirmed ones.

For a payment that could outlive A, the plan's second field is there: `sale_paid`, or `isSalePaid` in the SDK. It only ever changes to true. Whoever waits for A is told at once, A cannot be given up, and `request --wait` exits with 0.

## Results

The simulator's excuse is deleted, and 5,000 seeds pass without it. The pinned test passes as an ordinary one. `an_expiry_waits_for_another_codes_payment_unless_that_could_outlive_it` covers the archive.
Tills no longer save or compare the time of a receipt's first vote.

## Cost

- A program that opens one label at two tills, shows the later code, and asks only the first till for `state`, now gets `expired` where it got `paid`. It must read `sale_paid`. The events say `paid` at both, as before.
  So must one that opens a paid label again with a shorter lifetime while the first code is still alive.
- A payment that an earlier release saved keeps its saved time, so that no stored ending changes. Such a till can still differ from a new one about that payment.
- An archive of an earlier release does not wait for another code's payment, so archives are upgraded before tills.

## Requests of format 1

Their references have no expiry, so a till puts a mark in the log before it calls one expired. A till with no wallet skipped the mark, and another till then took a late payment for the sale.
It now leaves the request open, and its holdup says to open the folder with the wallet. Format 1 ended requests with the wallet too, so every such folder has had one.

A payment that comes after the mark is reported as `unrequested`, and stays. We considered paying it back. But a folder does not record whether its expiry was marked, and `5de9e3f4` marked none.
A payment can also be confirmed just before the mark. In both cases another till has rightly called it the sale, and paying it back would lose the shop its money. The shop is told, and can refund it.

We later considered paying back only a payment that was issued after the mark had its receipt, which the log shows to every till. That was worked through, and not built. A till looks for the mark without asking how far the archives have caught up,
and one of `5de9e3f4` does not look at all. Either may have saved such a payment as the sale, and nothing in the log says so. The rule would be safe only if no such till were left, which no till can know.
