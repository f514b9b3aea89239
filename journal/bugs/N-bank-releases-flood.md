# A stranger's flood kept wallets' votes from their bank

Status: fixed

**Found by.** A tester of the route for releases, by reading.

**How it showed.** `bank/releases-flood`: with 16 validators, one address kept 4,000 requests waiting at `/releases`. None of a wallet's three got an answer in its 3 s.
Money that only the wallet's own votes can release would have stayed missing for as long as the flood went on.

**Cause.** Requests were checked one at a time from a single queue, and one whose client hangs up loses its place.

**Fix.** A request queues with those of its own address, then of its network, and so on to the widest (`bank/src/turns.rs`). A flood counts as one request against everybody outside its block.

**Tests.** `a_flood_from_one_address_or_one_block_takes_one_turn_before_anybody_elses`, which fails with a single queue. The script went from BUG to ok, with all three answered within 0.1 s.

**Cost.** None seen.

**What remains.** A wallet that shares the flood's address waits behind it, and behind a proxy all do. A flood from many separate networks gets a turn for each.
