# A refund with the number 0 unpaid a sale

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** After the SDK's `wallet.refund` with the number 0, a paid sale was `open`, and then `given_up`.

**Cause.** Tills read that number as a payment that was turned down. The command line and HTTP refused it, and neither library did.

**Fix.** Both refuse it, unless the wallet has signed that pay-back already. A till says `isTurnedDown` in the SDK, and calls `Wallet::turn_down` in Rust.

**Tests.** `a_merchants_refund_cannot_have_the_number_that_turns_a_sale_down`, and the same in `several-tills.test.ts`.

**Cost.** A program that counts refunds from 0 must count from 1. `Requests::pay_back`, which gave such a refund, is now `Requests::turns_down`.

**What remains.** A sale that was refunded so before still ends as `given_up`. Its log is the same as that of one that was turned down.
