# A till says only what it knows

Testers (models) found a dozen answers in which a till said more than it could know. Earlier counterexamples had each got one more case. This time each claim was either given a basis or taken out.

## Which payment stays

No rule keeps all three of these: a till names the payment at once, tills do not consult each other, and a second payment goes back unasked.
Two tills that have each heard of one payment see just what an ordinary sale shows. So each must name its own, and one of the two goes back. [Five rules were tried or worked through](naming-a-payment.md) before.

| Give up | Verdict |
|---|---|
| Paying back unasked | Customers stay charged twice. |
| Independence | Every sale waits for its code to expire. |
| **The name** | Chosen. `paid` speaks of the sale, and the answer lists the payments that the till knows of. |

The objection had been that a shop could then not refund on the spot. A refund now names the label, and the till picks the payment that it aims to keep. That choice makes itself true, since no wallet turns down the payment with the greater refund.
A repeat finds the payment that has its number first, so it is not made again of a second payment that has taken the sale's place. If another till turns the chosen payment down at that very moment, the refund is refused with `too_much`, and the same request then finds the other.

We thought of keeping the field, as "the first payment that this till heard of". A program that saves it and refunds by it would go on failing in the same race, unwarned. The rules for money are unchanged. `stays`, `Verdict::name` and `Sight::Current` are gone.

## Silence

A stream spoke every 15 s, so a till took a dead line for a quiet one for 18 s, and by a slip for a minute. Streams now speak every 5 s, and the limit is 8 s.
For 60,000 idle tills with two streams each that is 24,000 empty pages a second in place of 8,000, beside 240,000 pages for payments at the peak. It was counted, and not measured.
Asking the archives for every `open` would have closed the last 8 s too, at the price that [an ordinary sale no longer pays](a-sale-asks-nothing.md).

## Clocks

A fresh list also had to reach to within 2 s of the till's clock. Its reach goes by the validators' clocks, so any skew made `returned` null for good. Freshness needs no clock, and is now all that is asked.

Our first version dropped that test and nothing else. But the search by label was never fresh, and the test had been all that kept archives which lag from vouching for `open`. That search is now fresh whenever there is no payment whose pay-backs are.

One use of the clock is left. A payment that comes during a call, dated within 2 s of now, is taken to have had no refund when the call began. A slow clock makes a payment that is held up for just as long pass for new.
The usual way was catching up, so what comes while the till is behind is never new. What remains needs a clock that is slow by some seconds, both streams held up for as long without failing, and a refund in between.

| To end that too | Why not |
|---|---|
| Vouch only within 2 s of making the code, by the steady clock | Customers take longer, so every event would need a fresh list from three archives. |
| Correct the clock by the latest receipt | It bounds the time from below, and the bound that is needed is from above. The first payment has none. |

## A closed shop

No stream carries a closing, so only the bank can say. Its word counted for a minute, and now for 5 s. A till asks only when it opens a sale, so 60,000 busy tills make at most 12,000 requests a second, over all banks.
That opening waits one round trip for the bank, and 2 s at most. It does not wait while the last question has failed, so a hung bank delays a running till once.
Asking at every sale would close the last 5 s, and put 120,000 requests a second on the banks. A closing that comes between the code and its payment cannot be ruled out in any case.

## The day's report

| A payment counts on the day | Verdict |
|---|---|
| When it was confirmed | The report would be final in seconds. But two receipts of one payment can have different times, so two tills, or one after a restore, could differ. |
| **When it was issued, and the report says whether it is final** | Chosen. It is final once most archives have passed the day's end by the longest deadline, an hour, and none of the shop's own payments of that day is pending. |

A payment that a liar's hidden vote makes final, or one whose deciding log is away for longer, can still come later.

## What was left

- **A label that both delivery nodes hide** opens as unpaid at another till until the next visit to an archive, and the second payment goes back. Only a search at each opening would end that.
- **`state` is the code's, and `sale_paid` the sale's.** Letting `state` say `paid` for any code would make `expired` turn into `paid`, which was [a bug of its own](../bugs/R2-T8-expired-becomes-paid.md). An unpaid answer now says when it may be behind.
