# `wallet list` misses a payment just after the archives are cut off

- **Found by:** a reader of the code, and then a tester (both models).
- **How it showed:** For 10 s it left out a confirmed payment, with no warning.
- **Cause:** It asked for no fresh list, and an archive takes itself to be up to date for that long.
- **Fix:** There is one way to read the incoming list, and it is whole only with [a fresh basis](../wallets/a-basis-for-every-claim.md).
- **Test:** `an_incoming_list_is_whole_only_if_it_is_fresh…` in `crates/wallet/tests/liars/polls.rs`.
- **Cost:** Each archive greets the validators once for a list.
