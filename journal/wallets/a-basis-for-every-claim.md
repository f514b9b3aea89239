# A claim about a bill needs a basis, which only a poll gives

## The problem

Six wrong answers had one shape. "Paid", "failed" or "that is all" rested on a `bool` that some caller had worked out: from a list that was not fresh, from the freshness of another list, or from half of the history.

## The choice

`Verdict::basis` gives a `Basis` only if a majority of the archives were each fresh and whole for the question. The SDK has the same in `basisOf`. Nothing else can make one, unless no archive is listed.
`Payer::standing` calls a named bill unpaid only with one, an earlier payment counts as kept only with one, and the incoming list is whole only with one. The option to read that list without freshness is gone.

A `Basis` carries no time and no question. The wallet keeps the time at which it asked beside it, and hands it out only to calls that began earlier. A lifetime or a question's id in the type would have caught none of the six.

"Insufficient" cannot take this type, since the poll is the bank's, and the wallet sees only the `horizon` that comes of it. Payer and batch read that horizon in `await_money` and `Wallet::shortfall`.

## Fresh incoming lists

| Option | Verdict |
|---|---|
| Search for each payment's pay-backs, which is fresh already. | A million rows would take hours. |
| Have the list show pending payments too. | The index has only confirmed ones, and strangers could fill the list with payments that never end. |
| **Wait as a bank's feed does:** for a quorum of the logs, and then for the account's undecided transfers. | Chosen. No format changes, since the page already had `fresh`. |

Only the first page is asked for fresh, since the list grows only at its top. The earlier entry on [bills that went back](bills-that-went-back.md) took "a pay-back whose votes are just coming in" for harmless. It was not: that pay-back can have its receipt.

An archive's lists and positions that were not asked for fresh can still be 10 s old. Each says so in `caught_up_to`, and no wallet concludes an absence from one.
