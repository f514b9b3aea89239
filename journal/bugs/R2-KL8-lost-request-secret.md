# KL8. A shop that lost every copy of its request secret sold its orders again

Superseded by [the merchant decides](../wallets/lost-secrets.md): a till no longer adopts such payments.

Status: fixed

**Found by.** A model that listed what the project's own documents admit.

**How it showed.** A shop lost its key and its till's folder, and had no terminal. With its new key, a paid sale opened again, and a second payment stayed.

**Cause.** The secret comes from the key, and is otherwise only in tills' folders and terminals' files.

**Fix.** When a till asks about a request that is still open, it also takes a payment of that label and amount whose nonce it cannot check. The payment's dates
must fit its own reference, and it must have come by the request's expiry. The bank must say that the account has another key than its first, and that it does
not pay that payment back. So whoever makes a nonce up has paid the full price in time. The order then knows that reference, and [keeps just one payment](R2-J3-made-up-nonce-displaces-a-sale.md).

This was once rejected, because another till called such a payment `unrequested`, and the shop would have delivered twice. That till [now says
`doubtful`](R2-new-lane-delivers-a-given-up-sale.md). The log cannot keep the secret, since every member could read it. The bank could, but that would not help
a shop that has lost it already.

**Tests.** `a_shop_that_has_lost_the_secret_of_its_earlier_key_does_not_sell_an_order_twice`, and the same in `several-tills.test.ts`.

**Cost.** A request with such a payment stays open until the bank answers, which it does not for a frozen or closed account. The SDK makes one more search for
each request.

**What is left.** A payment for a lost secret's code is `doubtful` until its label is opened again, and so is one of the wrong amount for a code that nobody paid rightly.
Only the secret says what such a code asked for. Those stay until the merchant refunds them.
Returning every such payment whose amount differs from the reopened sale's is not safe. A payment of 60 looks the same whether the lost code asked for 100 or for 60, and in the second case
the shop may have delivered. No fix is possible once the secret is lost. A copy at the bank would prevent that, and is not built.
`open-bugs/lost-secret-keeps-a-payment-of-the-wrong-amount.py` shows it.
