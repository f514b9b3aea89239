# J3. A stranger's payment displaced a sale that was already paid

Superseded by [the merchant decides](../wallets/lost-secrets.md): a till no longer adopts such payments.

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** A shop that had a new key sold an order. A stranger then paid the same label and amount, with a nonce that no secret made. The till named the
stranger's payment as the sale, and paid back the customer, who had the goods. Rust and the SDK did alike.

**Cause.** Such a till [adopts](R2-lost-secret-still-sells-twice.md) payments whose nonces it cannot check. It put them first in the order, as if they had to be older than its own requests.

**Fix.** An adopted payment goes behind every right payment that the till then knows of. `put_first` is deleted. The stranger is now paid back.

**Tests.** `a_made_up_nonce_does_not_displace_the_payment_of_a_sale`, and the same in `several-tills.test.ts`.

**Cost.** If an order was really paid under a lost secret and again under the new one, the older payment may be the one that goes back. No till can tell that from a made-up nonce.
Two tests expected the newer to go back, and now expect the older. The shop keeps one either way.
