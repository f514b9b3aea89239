# When a paid sale names its payment

Superseded: a sale [no longer names one](what-a-till-knows.md#which-payment-stays).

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

## Two more attempts, on the real programs

Records under faults showed tills that reported as `paid` the payment which then went back. So [a patch](naming-a-payment.patch) for the SDK tried two rules. Two customers paid each of 30 sales at once, on a devnet.
A lane ran throughout. The table counts the sales for which it, or a running till with the key, reported the returned payment as `paid`. Each figure is one run.

| The till with the key | Today's rule | The event waits up to 10 s while a rival is known | Keep the payment that was issued first |
|---|---|---|---|
| Is the lane | 0 | 0 | 16 |
| Runs throughout, on the same delivery node | 0 | 0 | 15 |
| Starts after the payments, on the same node | 0 | 0 | 19 |
| Runs throughout, and hears only from archives | 3 | 6 | Not run |
| Starts after the payments, and hears only from archives | 2 | 2 | Not run |

In the last two rows the customers used different gateways.

- **Today's rule is right more often than we had thought.** An account's tills prefer the same delivery node, and so hear two payments in the same order. It takes a race, and a till with the key that hears from another source.
- **Waiting for a known rival gained nothing that we could see.** The lane has reported the first payment before the second arrives. The rule could help only a reader that is behind. There it adds a way to lose a delivery: the second event can end as `doubtful` just before the first becomes `duplicate`.
- **Any fixed order is far worse.** It disagrees with the order of arrival in half of all races, even at a shop with one till.

We also worked through three ways to make the claim true, and built none.

| Option | Why not |
|---|---|
| Say whether the named payment is certain to stay | It never is, until the merchant refunds a part. A new till with the key may hear a later payment first. The field would always be false. |
| A till that has said `paid` calls no other payment of the sale so | A till cannot know whether its reader got that answer. One that reads again after a crash would see `duplicate` and then no `paid`, and deliver nothing. |
| `paid` and `duplicate` speak of the sale, by each till's order of arrival | Each till would say `paid` once. But its `duplicate` could be the payment that stays, which was [this fault's first form](../bugs/R2-KW3-tills-name-different-payments.md). |
