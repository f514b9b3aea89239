# After a skip, no earlier sale can be refunded, and tills return nothing

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** `money/lost-history` followed "Restoring a bank" with a skip, and deposited each held payment under its id. Five late or duplicate
payments were then neither a sale nor returned. A refund waits for the same answer.

**Cause.** A wallet signs a pay-back only once `GET /v1/accounts/{account}/credits/{id}` says that the original is in its limit. A held payment stayed
`not_credited` for ever, though the deposit had put it there.

**Fix.** A deposit to the account whose name is the payment's id counts as its credit.

**Tests.** `bank: a_bank_whose_markers_are_lost_waits_for_its_operator_and_then_holds_what_may_have_gone_back` fails without the fix, with `not_credited`.
`money/lost-history` shows it on real processes.

**Cost.** One more read for a payment that is not credited.
