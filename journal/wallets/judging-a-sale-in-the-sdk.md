# Judging a sale in the SDK

The SDK's till has [the same judgement](one-judgement-of-a-sale.md) as the Rust one, and passes its golden cases. It differs in three ways in how it finds the facts.

## Whose clock says that an archive is up to date

`returned` is 0 only if most archives have caught up to within 2 s. The SDK runs on phones and in browsers, whose clocks may be far out.

| Option | Why not |
|---|---|
| The till's clock, as in Rust | A till that is 3 s fast never says 0, so a shop that follows the README never ships. A slow one believes an archive that lags. |
| The median of the archives' clocks | It waits a second for an archive that is paused. |
| **Each archive's own clock, read at most once in 10 s** | Chosen. A liar gains nothing, since it could as well lie about how far it has come. |

An outcome gives archives that answer, but lag, 3 s to catch up. At first takings did so too. With no quorum every archive lags, so a backlog would have waited at each payment.

A taking that is under 2 s old by the till's clock is still reported without a question, unless the archives have shown that clock to be out.

## Secrets that come late

An order's row is made from the journal, line by line, and a secret's line can follow the payments that it explains. That is so in every journal from before secrets were saved.

| Option | Why not |
|---|---|
| Put every payment that names a label in its order, and sort them out when reading | Any stranger could make an order's row grow. |
| Add a payment to its order when it is judged | A later payment could be there first, and be called the sale. |
| **List the payments that no secret explains, and go over them at each new secret** | Chosen. An order keeps its payments by their numbers as takings, so their order stays. |

## What is saved

That a request was given up, or cannot be, is saved. Pay-backs are not, as before: they are asked for again after each start. The time at which a receipt had all its votes is read from
the receipt when it is needed, so older lines lack nothing.

A journal and index that `5de9e3f4` wrote, with 163 takings of two tills, gave the same marks, dispositions and sums after this change. That was checked once, by hand.
