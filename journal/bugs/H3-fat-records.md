# H3. One liar wedged a bank's feed for good, with padded records

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A page of the feed came to 80 MB, which the bank would not read, and it asked for that page for ever.

**Cause.** A page was bounded in records, and preferred the validators with the lowest indexes, whatever their records' size.

**Fix.** A page ends at 3 MiB. Each payment is backed by the quorum with the smallest records, and goes as a receipt if even those would be over
8 MiB. So no page reaches 16 MiB of JSON, which is less than a bank reads.

**Tests.** `padded_records_are_left_out_of_a_feed_or_else_spread_over_small_pages`. `bank/fat-records` went from BUG to ok.

**Cost.** One more byte for each stamp in the index.

**What remains.** While a quorum needs the liars' votes, their padding makes the feed slower.
