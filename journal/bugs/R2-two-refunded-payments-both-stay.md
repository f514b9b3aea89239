# Two payments of one sale, each refunded in part, both stayed

Status: fixed

**Found by.** The simulator's shops, in seeds 7100394659 and 7100399148. It was not shown on the real programs.

**How it showed.** A sale was paid twice, and the merchant refunded a part of each. The second payment was never judged, and neither went back.

**Cause.** A refund counts only once giving up is ruled out. While that was open for the first payment, the second was the sale, and the queue of pay-backs passed it for good. The first then took its place.

**Fix.** The sale's debt is unknown while an earlier right payment may have been given up, so the queue asks again. The shop is told `paid` as before. Rust and the SDK do alike.

**Tests.** `of_two_payments_that_were_both_refunded_in_part_one_goes_back`, and the last case of `vectors/sales.jsonl`.
