# R3. A delivery node skipped payments and showed no gap

Status: fixed

**Found by.** A tester of clients' records (a model).

**How it showed.** After a minute's pause of the node, a resumed stream named 1 of 1,001 payments, with neither `gap` nor `more`.

**Cause.** The node does not fetch a long list of old payments, since it may have delivered and dropped them. It told the shelf nothing.

**Fix.** A skip takes a number on the shelf, and every cursor below that number shows a gap.
Showing one for every skip would send all tills to the archives for as long as one archive is catching up. So there is none while at least half of the archives are heard and followed in full. If that ends within a minute, the gap is shown then (`skips.rs`).

**Tests.** `a_list_is_either_fetched_or_shown_as_a_gap`, `a_skip_shows_one_gap_to_each_stream_and_cursor_from_before_it` and those of `skips.rs`, all in `crates/delivery`.

**Cost.** The node does not know whose the payments were, so all its tills ask the archives. An idle stream says so with its next page, within 15 s.
