# `refund` refused the refund by hand that the till advised

Status: fixed

**Found by.** A tester of wallets and tills.

**How it showed.** While a suspended bank's payment held a request open, `tallyline refund` said of a late payment that its request had not ended (`wallet/refund-by-hand-is-refused`).

**Cause.** The command asked whether the till owed the payment back, and failed when that was undecided.

**Fix.** It then makes an ordinary refund, as the SDK does. The wallet keeps no payment that it has refunded, and the till later pays back only what is left. The same command keeps that refund's number after the request has ended.

**Tests.** `a_payment_is_refunded_by_hand_while_its_request_cannot_end`, and the script.

**Cost.** None.

**What remains.** Nothing known.
