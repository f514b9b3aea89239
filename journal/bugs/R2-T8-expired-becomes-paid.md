# T8. An expired sale became paid

Status: fixed

**Found by.** A tester of the till (a model).

**How it showed.** A second till made a later code for the same label. The first said `expired`, and then `paid`.

**Cause.** Any payment for the label paid every request of it, whenever it came.

**Fix.** Another request's payment counts only if it was issued by this one's expiry, and never once the till has said `expired`. See [the
design](../wallets/one-judgement-of-a-sale.md) for the case in which two tills can still differ.

**Tests.** `an_expired_sale_stays_so_when_a_later_code_is_paid_and_a_paid_one_does_not_reopen`, and `vectors/sales.jsonl`.
