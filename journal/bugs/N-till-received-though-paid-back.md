# A till shows as received a payment that the bank has paid back

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A customer paid an address whose account was not open, and the bank paid the money back. After the account was opened, `wallet accept` and `wallet watch` showed
the payment as `unrequested`, "received, and it is final", like any other. A shop that ships on that, and not on a request, has no money for it.

**Cause.** A till believes receipts, and asks the bank only before its first request and before a pay-back. The receipt is true. The bank's pay-back cannot be told from a customer's
payment, and the bank answers `not_credited` both for a payment that went back and for one that it has yet to hear of. The SDK's till was the same.

**Fix.** When a bank opens an account, it notes the latest `issued_at` of any payment that its markers may send back, and gives that with the allowance as `paid_back_until`.
It knows every marker below the one that opens the account, and none above it sends back a payment to that account, so the answer holds for good. A till asks once and saves it.
A payment that names no request is `unrequested` if it was issued later than that, or if the bank says that it has credited it. Otherwise it is `doubtful`, and the program does not
call it received. Both times are fields of signed payments, so no clock decides, and a bank's silence gives only `doubtful`.

The first design compared a payment's timestamp with the till's own clock, which a wrong clock would have misled. Asking about every payment would have made a till as slow as its bank.

**Tests.** `cli: a_till_does_not_show_as_received_what_the_bank_has_paid_back`, the SDK's "does not show as received what the bank has paid back", and `wallet/received-though-paid-back`.
The first of these was seen to fail without the fix.

**Cost.** The bank's books and its answer have one more field, and so have the SDK till's journal and the Rust till's folder. A till asks its bank once when it is first opened.
Until the bank has once said that the account is open, each payment that names no request costs a question, and is `doubtful` if there is no answer. So does each that was issued by
`paid_back_until`. A bank that hangs makes `next` wait 3 s for each of these. The outcomes of requests do not wait.

**What remains.** `doubtful` does not tell a payment that went back from one that the bank has yet to credit. A till reports each taking once, so its caller must read a doubtful one again to learn more.
