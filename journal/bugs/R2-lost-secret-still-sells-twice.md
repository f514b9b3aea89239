# A shop that had lost its secret still sold orders twice

Superseded by [the merchant decides](../wallets/lost-secrets.md): a till no longer adopts such payments.

Status: fixed

**Found by.** A tester of the clients' fixes (a model).

**How it showed.** A shop lost its key and its folders, and opened a paid order again. It kept a second payment if its bank was down, or if an earlier payment for another of the order's codes had gone back. Rust and the SDK did alike.

**Cause.** A till takes a payment whose nonce it cannot check only if the account has had another key, and it asked the bank that each time. It also took only the first such payment, even one that had been turned down.

**Fix.** A till saves the bank's word on the key with its first answer, which a till with a wallet needs before it opens any request. It takes every such payment, and the order's usual rules choose the sale.

**Tests.** `a_shop_that_has_lost_its_secret_…` in `crates/wallet/tests/liars`, and "a shop that has lost its secret finds the sale…" in `several-tills.test.ts`.

**Cost.** One more small file in a till's folder, or one more member of a journal's line. Earlier releases ignore both.

## What that missed

The earlier sale was sought only while the request was open, so both stayed if a new payment came first. And the queue of pay-backs had passed the adopted payments as owing nothing, so a given-up or second one stayed too.

**Fix.** A paid request adopts as well. A till of a replaced key that has had a payment for an unknown secret passes no sale in that queue until most archives have listed its label. Each adoption starts the queue anew.
In Rust any process may adopt, so a note in the till's folder changes before and after. Calling nothing `paid` without the archives was rejected, since such a shop could then never again sell in their outage.

**Tests.** `…finds_a_sale_that_the_archives_show_late`, `…pays_back_what_it_passed_before_the_label_was_opened` and `…keeps_one_payment_though_nobody_asks_about_the_request`, and the last two in `several-tills.test.ts` too.

**Cost.** Such a till makes one more search for each sale, in the background, and goes through its takings again after each adoption. Which of two payments goes back was [changed later](R2-J3-made-up-nonce-displaces-a-sale.md).
