# A late payment for a request of format 1 was called `unrequested`

**Found by** a review of the design (a model).

**How it showed.** By reading: `unrequested` tells a shop to deliver, while another till may call the same payment the sale.

**Cause.** The till judged such a payment as naming no request.

**Fix.** It is `doubtful` at a till that holds the request, in Rust and in the SDK. It still stays until the merchant refunds it.

**Test.** `a_late_payment_for_a_request_of_format_1_is_doubtful`.

**Cost.** None.
