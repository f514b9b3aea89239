# Two tills that draw the same request

Status: open. Two fixes were built, and neither was kept.

## The problem

The run that opened a request does not ask the archives whether it was given up, since only it can do that. Two servers with the key that open one label within a second make the very same request once in a million times.
If one of them then gives it up, and the customer pays all the same, the other says `paid` while the payment goes back. The simulator found it before the dates were drawn at random. It has never been seen on the real programs.

Asking the archives at every sale would end it, but an ordinary sale must need no archive.

## First attempt: hear the twin's marks

A till that gives up puts two cancels in the log, and any payment that loses to them comes later. Both tills discard the account's own cancels when they take payments from a stream, so we guessed that streams carry them.
The till would remember the marks that it had not signed itself, and ask the archives about those requests alone. That is [about 60 lines](twin-requests-stream.patch), and no question for an ordinary sale.

The guess was wrong. On the real programs, after a sale was given up, an archive's stream for the account had neither mark: a stream has only what *others* pay the account. With a scripted stream that did carry them, the till still said `paid`.
Gateways, delivery nodes and the archives' index would all have to carry cancels. Even then a till that is handed the receipt, or hears the payment first, would be wrong.

## Second attempt: a salt in the nonce

The dates have room for no more chance, but the nonce has 100 bits. [A prototype in the SDK](twin-requests-salt.patch) makes its first five letters a random salt, on which the rest depends. With the dates, that is one chance in 3 × 10¹³.
Archives and payers need no change. For 10,000 pairs with equal dates:

| | Result |
|---|---|
| Pairs that were the same request | 0 |
| The prototype's judgement of a right payment, and of a wrong amount | All `right`; all `wrong_amount` |
| The last release's judgement of both | All `unrelated`, which a till reports as `doubtful` |
| Requests that another till made again from their dates | 0 |

So it works, at three costs, each of which every shop would pay:

- A terminal that is not yet upgraded delivers nothing for any sale of `wallet serve`.
- No other till can make the same request again, and that is the only way in which a terminal can ask whether it was given up.
- The letters that bind the price fall from 65 bits to 40.

We judged those to be worse than a fault that needs one chance in a million, two servers, a give-up and a late customer together.

## Not built

Each server could claim a number of its own by a cancel, and put that in its dates. That is certain, but a server would need a quorum and an account that can sign before its first sale.

We later looked for room that costs no compatibility. None of these makes the fault impossible, so none was built:

- **A lifetime that is drawn from all of its 32 bits.** An expiry and a giving up both need the archives' history of the whole lifetime. So one hole, however old, would leave every unpaid sale `unknown`.
- **A tag in the URI, which the payer repeats in its deadline's microseconds.** It adds 10 to 20 bits, but only for new payers, and a decision would have to name the tag. Each payment of an older wallet would cost its till a question.
- **A number that the bank leases to each running server, at the till's checkup.** The bank would have to keep those leases through a restore. Otherwise it only makes the chance smaller.

Tying giving up to [the run that made the code](giving-up-a-code.md) does not help either, since both twins made it.

Deleting giving up, in favour of a short expiry or a refund, would remove the fault with about 550 lines. Programs use its route today.

`a_sale_that_its_twin_has_given_up_is_not_paid` is expected to fail.
