# The SDK gave no balance for as long as one validator was down

**Found by** a tester of the record (a model).

**How it showed.** With one validator down, an archive and then a bank restarted. `balance()` threw `catching_up` for that bank's customers until the validator was back, and Rust wallets called every balance incomplete.

**Cause.** An archive's exceptions have a horizon until every log is level, since a dead payment's only vote may be in any of them. The bank gave one horizon for both feeds, and [KW10's fix](R2-KW10-sdk-balance-hides-a-horizon.md) made it an error.

**Fix.** An account has `horizon_spares_credits` when the bank is current, has read every feed since its start, and no feed of credits has a horizon. Wallets in both languages ignore such a horizon.
All that the bank can then lack is the release of a dead payment, which the wallet that holds the payment posts by itself.

Two other ways were weighed. Ending the archive's horizon at a quorum of logs would make it [untrue](N-archive-refill-reports-deaths-late.md). Letting the other archives outvote it fails once they have restarted too.

**Tests.** `bank: a_horizon_spares_credits_only_while_every_feed_is_read_and_those_of_credits_are_whole`, and "gives a balance under a horizon that spares credits…" in `wallet.test.ts`. The tester's script failed before, and passes now.

**Cost.** One more field. It takes a new bank and a new wallet: with an older one of either, the refusal stays.
A wallet that was restored from its key alone does not count a dead payment whose only vote is in the missing log, and no longer warns of it. That money could not be spent before the release anyway.
