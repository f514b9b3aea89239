# A wallet with one payment at a time never left a slow gateway

- **Found by:** a reader of the manual (a model), which had it as a limit.
- **How it showed:** with a gateway that took 450 ms beside two quick ones, every SDK payment took 450 ms, and so did one in three of a Rust wallet's, for ever.
- **Cause:** a hedge leaves only at 500 ms, and the race compares gateways only while a payment is overdue and another is due.
- **Fix:** a wallet remembers for an hour by how much each gateway's last lone payment missed 300 ms. The next begins at one that has not, or else at the quickest. An earlier hedge was not tried, since it would double the load of a slow network.
- **Tests:** `a_wallet_with_one_payment_at_a_time_leaves_a_slow_gateway…`, in `crates/wallet` and in the SDK.
- **Cost:** no copies. If every gateway is slow, the SDK opens connections to three others before it settles.
- **What is left:** a wallet's first payment cannot know. It still has its hedge, and so its second. Each run of `pay` begins at a random gateway, since a wallet does not save what it has learned.
