# M7. A request was paid by money that had gone back, or was for something else

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A payment that the bank had returned, that the merchant had refunded, or that had bought something else paid a request which was
opened later with its reference. A request was also opened, and paid, for an account that was not open, if the bank was out of reach.

**Cause.** A customer could guess a reference. The till then had to tell an earlier payment from a later one by timestamps, which a wrong clock
defeats.

**Fix.** A request's reference is the merchant's label, a dot and 65 random bits, so no payment precedes its request. A keyed hash of the label would
not do: a request that is opened again after a restore would get a reference that a returned payment already has. The list of unrequested payments and
the doubt about early ones are deleted. A till opens no request until its bank has once said that the account is open.

**Tests.** `cli: a_payment_from_before_a_request_neither_pays_it_nor_goes_back`,
`a_request_that_a_backup_lacks_is_not_paid_by_what_went_back_when_it_is_opened_again`,
`a_till_opens_no_request_for_an_account_that_its_bank_has_not_opened`, the same cases in the SDK's `checkout.test.ts`, and `vectors/references.jsonl`.
`wallet/paid-by-returned-money`, `wallet/refunded-payment-pays-request` and `wallet/old-payment-claims-request` said BUG before, and say ok,
unchanged.

**Cost.** A payment with the bare label no longer pays a request. A label of over 22 bytes is hashed, so a payer does not see a UUID. A till's first
request needs its bank. The format of the till's files changed.
