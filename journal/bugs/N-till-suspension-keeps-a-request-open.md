# A half-stamped payment from a suspended bank keeps a request open

Status: fixed by format 2

**Found by.** A tester of the fixes to banks and pay-backs.

**How it showed.** A cent with a request's reference had three votes of six when its payer's bank was suspended. With every node up, the request was still open 45 s after its expiry, and another customer's late payment was not paid back.

**Cause.** A pending payment holds back an archive's search for its reference, since it may yet prove to have been in time. It stays pending for as long as the suspension lasts.

**Fix.** [A till searches by payee and amount](N-till-reference-flood.md), so only a payment that could pay the request holds it.

The promises ask that a request ends, and that a customer who had a timely receipt is not told that it expired. They do not ask a till to wait for a receipt that may come to exist later: that payment goes back.
So a pending payment now holds a search back only to the time before which `fatal` validators had not voted for it, by their own logs. The honest ones among them deny it a quorum, so nobody had its receipt.
The archive works that out, so both tills gain. The rule does not ask why validators have not voted, so it covers a quota or too many holes as well.

If a request is still held, both tills say so and what would end it, as its `holdup`. They no longer spend 3 s on each attempt, during which later takings and pay-backs waited.

**Tests.** `a_pending_payment_holds_up_a_search_only_if_somebody_may_have_its_receipt` in the archive, `a_request_that_a_pending_payment_holds_says_so_at_once_and_holds_up_no_other` in the wallet, and the SDK's
`findings.test.ts`. `wallet/suspension-keeps-a-request-open` passes, also with `--four` and `--sdk`. `wallet/suspension-holds-four-votes` is expected to fail.

**Cost.** A payment that still lacked `fatal` votes a second after the expiry may now go back, where the till would have waited and kept it.

**What remains.** A payment with α − β to α − 1 votes: four of six, or 90 to 119 of 150. Validators that are down count as voters. No till can end that request safely. Take two histories with the same logs. In one, β
liars gave the payer their votes and logged none, so he had a timely receipt, and has not yet handed it in. In the other they did not vote. Nothing that is signed and public differs. `expired` is false in the first,
and `paid` in the second, where the money may never come. It ends when the payer cancels or hands in the receipt, or the bank is resumed.

Nor can a late payment for that request go back by itself meanwhile. Its lateness does not show that no lost run has kept it: another of its receipts may not be late, and a request that is opened again has another
expiry. Only the keep's receipt does. The merchant, who knows what was delivered, can refund it by hand.

**Since format 2 (KC25).** Validators end such a payment in a later round, suspension or not. In the story `a-request-ends-though-its-payers-bank-is-suspended`,
the payment had four votes, and the request was `paid` about 3 s after its expiry, at tills of both languages.
