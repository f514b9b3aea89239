# After a skip, an account with a daily limit could not pay

**Found by** a tester of the core (a model).

**How it showed.** An account had paid 3,000, owned 7,000, and could pay 1,000 a day. After its bank was restored with a skip, it could pay nothing on any day.

**Cause.** The day's allowance begins at what the books show as used, which lacked the account's lost payments.

**Fix.** The wallet still has the receipts. When a bill lacks money under a daily limit, and the bank counts less as spent than the wallet does, the wallet offers the archives every receipt again.
The bank's feed then brings them, which mends the balance too. The Rust wallet and the SDK both do so, once for each total that the bank gives.

The holder's word for the sum would have let it widen its own limit. The operator's word would have counted twice if the history turned up.

**Test.** `a_wallet_hands_in_its_receipts_again_if_its_bank_counts_a_daily_limit_without_them` in `crates/wallet`, and its twin in `sdk/typescript/test/wallet.test.ts`.

**Cost.** A bank that is merely behind causes the same pass, which asks each archive about each receipt. With a long history, bills are refused until the pass has ended.
A lost withdrawal that the wallet never heard of, or a payment whose receipt it has lost too, still shortens each day's allowance.
