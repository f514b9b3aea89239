# Z5. A give-up that lost to its payment held every later event for 10 s

Status: fixed at the process that opened the sale, and open at other tills

**Found by.** A tester that kept a record of clients' requests (a model).

**How it showed.** `DELETE /v1/sales/A` raced with A's payment, and answered 503. The event of the next sale came 10.1 s after its receipt.

**Cause.** The process that opened a sale need not ask whether it was given up. It lost that right before the notice, and so waited for its own notice to lapse. Events come in order.

**Fix.** It loses that right only just before the decision is signed. One write to the order does that, and fails if the request has been called paid or expired meanwhile. The `DELETE` then answers as for any paid sale.

**Tests.** `a_notice_that_loses_to_a_payment_does_not_hold_up_the_till_that_gave_it`, `a_request_that_its_opener_has_ended_gets_no_decision`, and the simulator's shops.

**What remains.** Any other till of the account sees the notice, and cannot know that no decision will follow. Its events wait up to 10 s, as
`open-bugs/lost-give-up-holds-a-terminals-events.py` shows. A third mark that withdraws the notice would shorten that. It changes the protocol, and was not tried.
