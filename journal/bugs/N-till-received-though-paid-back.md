# A till shows as received a payment that the bank has paid back

Status: open

**Found by.** A tester of the clients.

**How it showed.** A customer paid an address whose account was not open, and the bank paid the money back. After the account was opened, `wallet accept` and `wallet watch` showed
the payment as `unrequested`, "received, and it is final", like any other. A shop that ships on that, and not on a request, has no money for it.

**Cause.** A till believes receipts, and asks the bank only before its first request and before a pay-back. The receipt is true. The bank's pay-back cannot be told from a customer's
payment, and the bank answers `not_credited` both for a payment that went back and for one that it has yet to hear of. By reading, the SDK's till is the same.

**Fix.** None has been tried yet. This is the design:

1. The bank's answer about a credit says when the payment has gone back, or still may.
2. A till saves the time at which its bank first said that the account is open. A payment whose timestamp is well after that cannot have gone back, and needs no question.
3. About any earlier payment that names no request, the till asks the bank. Unless the bank has credited it or is sure to, it gets a disposition of its own. So does one about which the bank is silent.

Asking about every payment instead would make a till as slow as its bank, and stop it while that hangs.

**Tests.** `wallet/received-though-paid-back`, which is expected to fail.

**Cost.** None so far.

**What remains.** All of it. Until then, a shop should open its account before it gives out its address, or sell by requests.
