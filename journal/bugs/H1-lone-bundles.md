# H1. One customer stalled every reader, archive and bank with bundles of its own for each validator

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** For 14 s a customer gave each of six validators its own padded bundles. Archives then confirmed an honest payment 30 s late, and `follow` a minute late.

**Cause.** Two budgets disagreed. Readers fetched 256 KiB a second for each log of bundles that few had stamped, and 8 MiB for all together. Each validator logged 5 MB a second for strangers.

**Fix.** The readers' rate is now a constant of the protocol, `LONE_BYTES_PER_S`, and a validator lets strangers add seven eighths of it to its log. It slows them and drops nothing. A bundle that gets no stamp is free,
and the smallest bundles have the express batch, so that a direct payment does not wait behind full ones. Counting only the padding would not do, since the same valid payments in another order make another bundle.

A validator cannot limit a gateway like that, as it cannot tell who else got a bundle. So the readers' shared reserve is deleted. When more than f logs are in debt, or a quorum needs one that is, each debtor is forgiven as much as
one that must be honest or is needed. Liars cannot bring that about, and get no more than that. While a reader works through a backlog, the budgets also grow with the logs' own time, or a late reader would never catch up with a busy log.

Records now have a budget in bytes as well: 256 KiB a second beyond what the logs that a quorum needs take. Without it one liar filled archives with stamps that vote for nothing.

**Tests.** `strangers_add_no_more_to_the_log_than_readers_fetch_and_a_single_payment_gets_past_them`, `bundles_that_get_no_stamp_take_nothing_of_the_strangers_share_of_the_log`,
`no_budget_holds_up_more_logs_than_there_can_be_liars`, `a_backlog_of_lone_bundles_is_read_as_fast_as_the_other_logs` and `a_log_that_no_quorum_needs_is_read_at_a_bounded_rate_in_bytes`.
`reader/customer-stalls-every-reader` now passes, with delays of 0.1 s at most. It does so too with a gateway's key, which gets 28 MB a second logged. It was changed to skip a bundle when a validator is not reading, and still fails on the old code.
`security/lone-bundles` and `bank/journal-filled-by-a-liar` pass.

**Cost.** All strangers together get about 900 new payments a second into a validator's log, where they got 20,000. That covers wallets that pay directly or fill holes directly, and readers that send payments again. Beside a flood on many links, one
payment waits under half a second, but a full bundle waits its turn, at a second for each link. A log that is behind and that no quorum needs catches up by 256 KiB a second.

**What remains.** A lying *listed* gateway or archive can keep up to f honest logs behind for as long as it goes on, since nobody can tell them from liars' logs. Together with liars who hide their votes, that delays readers.
Nothing was run at 150 validators. There, strangers who send each validator different valid payments can make readers check 135,000 payments a second, which is more than one thread does, so readers would lag while it lasted.
