# H19. Replayed payments fill a gateway's memory

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A customer who replayed 800 payments from fat bundles took a gateway from 17 MiB to over 600.

**Cause.** The weight of what is in flight leaves out the earlier bundles that validators cite, and fetched bodies are bounded by their
count.

**Fix.** A flight keeps only the places of its own open payments in an earlier bundle, and never the bundle. Earlier votes, places, and bodies that wait to be decoded have budgets (`relay/src/budget.rs`).
What rests on one validator's word is charged to that validator, so a liar uses up nobody else's. A body or a place for which there is no room is fetched later. A vote for which there is none is left out, and its payment is sent again.

At first the budget for votes was first come, first served, so a customer who kept 3,500 replays open made other payments' retries fail at that gateway. Now, when a validator's budget is spent,
the flights of the clients who hold most of it give up that validator's earlier votes. A vote does not say which payment it is for, so a flight's votes are charged evenly to its open payments, and a flight
that mixes clients has the claim of the most modest. No flight is ended, or a liar could end other people's by citing a great deal.

**Tests.** `one_clients_open_replays_leave_room_for_the_votes_on_anothers_retry` and `a_retry_keeps_its_votes_while_another_clients_replays_keep_coming` fail without the sharing.
`replays_from_fat_bundles_are_all_confirmed_within_a_bounded_number_of_bytes` counts the bytes of the bodies that are alive, and `a_relay_holds_only_so_many_of_each_validators_earlier_votes` the votes.
`a_few_replays_in_full_bundles_do_not_use_up_the_room_for_places` and `only_the_first_reply_to_a_request_for_places_is_taken` cover two faults that the budget for places had at first:
a flight kept room for all its payments after a reply with none, and a liar could reply many times on one loan. The script `security/replayed-fat-bundles` had stopped showing the bug before this fix, so it proves nothing.

**Cost.** A body that arrives while its validator's budget is spent is fetched twice. By arithmetic the budgets add up to some 550 MB at 150 validators, besides the flights and the shelf.
A flight keeps eight more bytes for each payment. While a budget for votes is spent, each answer that cites earlier bundles takes a pass over the flights.

**What remains.** A client is a link or an HTTP address, as at the door. A customer with thousands of those looks like thousands of customers. The budgets for places and the
queue of fetches are first come, first served, so replays can still slow a retry at that gateway, or fail one that needs votes from a bundle which few validators have. The wallet's next copy goes to another gateway. That is by reading, and has not been shown.
