# H19. Replayed payments fill a gateway's memory

Status: partly fixed

**How it showed.** A customer who replayed 800 payments from fat bundles took a gateway from 17 MiB to over 600.

**Cause.** The weight of what is in flight leaves out the earlier bundles that validators cite, and fetched bodies are bounded by their
count.

**Fix.** A flight keeps only the places of its own open payments in an earlier bundle, and never the bundle. Earlier votes, places, and bodies that wait to be decoded have budgets (`relay/src/budget.rs`).
What rests on one validator's word is charged to that validator, so a liar uses up nobody else's. A body or a place for which there is no room is fetched later. A vote for which there is none is left out, and its payment is sent again.

**Tests.** `replays_from_fat_bundles_are_all_confirmed_within_a_bounded_number_of_bytes` counts the bytes of the bodies that are alive, and `a_relay_holds_only_so_many_of_each_validators_earlier_votes` the votes.
`a_few_replays_in_full_bundles_do_not_use_up_the_room_for_places` and `only_the_first_reply_to_a_request_for_places_is_taken` cover two faults that the budget for places had at first:
a flight kept room for all its payments after a reply with none, and a liar could reply many times on one loan. The script `security/replayed-fat-bundles` had stopped showing the bug before this fix, so it proves nothing.

**Cost.** A body that arrives while its validator's budget is spent is fetched twice. By arithmetic the budgets add up to some 550 MB at 150 validators, besides the flights and the shelf.

**What remains.** The budget for votes is not shared out among clients. At 150 validators, a customer who keeps 3,500 replays open, each from another bundle, can make other payments' *retries* at that gateway fail with `no_quorum`
until the wallet turns to another. First attempts need no earlier votes. `one_clients_open_replays_leave_room_for_the_votes_on_anothers_retry` shows it, and is expected to fail.
A vote does not say which payment it is for until its bundle has come, so it cannot be charged to a client. Ending old flights early would only raise the rate that the customer needs.
