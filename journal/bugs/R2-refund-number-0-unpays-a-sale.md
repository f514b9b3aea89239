# A refund with the number 0 unpaid a sale

Status: partly fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** After the SDK's `wallet.refund` with the number 0, a paid sale was `open`, and then `given_up`.

**Cause.** Tills read that number as a payment that was turned down. The command line and HTTP refuse it, and the SDK did not.

**Fix.** It throws `malformed`, unless the caller says `isTurnedDown`, as a till does, or the wallet has signed that pay-back already.

**Test.** "a merchant's refund cannot have the number that turns a sale down", in `several-tills.test.ts`.

**Cost.** A program that counts refunds from 0 must count from 1.

**What remains.** A sale that was refunded so before still ends as `given_up`. The Rust library's `Refund` still takes 0, which is `PayBack::AUTOMATIC`.
