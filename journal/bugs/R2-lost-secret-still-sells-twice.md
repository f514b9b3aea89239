# A shop that had lost its secret still sold orders twice

Status: fixed, but open if the archives show the earlier sale too late

**Found by.** A tester of the clients' fixes (a model).

**How it showed.** A shop lost its key and its folders, and opened a paid order again. It kept a second payment if its bank was down, or if an earlier payment for another of the order's codes had gone back. Rust and the SDK did alike.

**Cause.** A till takes a payment whose nonce it cannot check only if the account has had another key, and it asked the bank that each time. It also took only the first such payment, even one that had been turned down.

**Fix.** A till saves the bank's word on the key with its first answer, which a till with a wallet needs before it opens any request. It takes every such payment, and the order's usual rules choose the sale.

**Tests.** `a_shop_that_has_lost_its_secret_…` in `crates/wallet/tests/liars`, and "a shop that has lost its secret finds the sale…" in `several-tills.test.ts`.

**Cost.** One more small file in a till's folder, or one more member of a journal's line. Earlier releases ignore both.

**What remains.** The earlier sale is sought only while the request is open. If a new payment comes before any archive has shown the old one, the new one is `paid` and the old one `doubtful`, and both stay until the merchant refunds one. So it is with the bank down, if the bank has not answered this till since the key was replaced. To close that, a till of a replaced key would have to call no payment `paid` until most archives had listed its label, which was not tried. `…finds_a_sale_that_the_archives_show_late` is expected to fail.
