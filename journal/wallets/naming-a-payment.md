# When a paid sale names its payment

## The problem

A sale that is paid twice keeps one payment. `paid` always named one, and it could be the one that went back:

1. A till was put back from a snapshot, reached no archive, and was handed the returned payment's receipt. A script showed it on the real programs.
2. A till had both payments, and named the first that it had heard. The till with the key had heard them in the other order.

The ending and the money were right, but a merchant who saved that id could not refund by it. An earlier attempt had withheld `paid` itself, and then no shop could sell while it was cut off.

## The rule

The state stays `paid`, and the name may be null. A till names the payment that it keeps only if both hold:

- It can have forgotten no pay-back. Either the sale has one payment, which came while the till was running, or a majority of the archives has given fresh lists.
- It knows no other payment that a wallet could keep instead. One with a smaller refund cannot be, since every wallet refuses that exchange.

An ordinary sale meets both with no question to an archive.

| Also considered | Why not |
|---|---|
| One archive's list is enough, as it is for an event | An archive that lags brings the first case back. The test now has that archive. |
| Only lists that are recent by the till's clock | A till whose clock is 2 s fast would never name a payment. Fresh lists rest on no clock. |
| Name nothing without the archives | That adds a question to every sale, and still cannot rule out a payment that comes later. |

The simulator's judge has a fifth rule: no sale names a payment that had been turned down when the till asked. It failed at seed 888, and the model was at fault. Its archives called every list fresh, however far they lagged,
which no real one does. They now call a list fresh only if it is complete.

## What is left

Two tills that have each heard of only one payment name different ones, until either hears of the other. Each sees exactly what a till sees in an ordinary sale, and the second payment may not even exist yet.
So only a till that names nothing before the code has expired could avoid it, and no shop could then refund a sale on the spot.

We also worked through having every wallet keep the payment that was confirmed first. Most tills would then be right sooner. But a lone till that is handed the later receipt first would report `paid` for both payments, one after the other,
and a program that delivers on each such event would give two for one. `two_tills_that_have_each_heard_of_one_payment_name_the_same` is expected to fail.

## Cost

`id` and `payment` can be null for a paid sale, and Rust's `RequestState::Paid` holds an option. A till that has restarted names an earlier payment only with most archives up, and never if most have lost that time. Its events still have the id.
