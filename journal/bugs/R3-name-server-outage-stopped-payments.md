# While name servers were down, a restarted validator was never dialled again

- **Found by:** a reviewer of the design (a model), by reading. A tester (a model) restarted two validators in turn during an outage of the name servers, and all payments stopped.
- **Cause:** a failed look-up replaced the addresses that were known (`crates/link/src/names.rs`).
- **Fix:** only addresses replace addresses. A peer proves its key or certificate wherever it is found, so an old address can cost only time.
- **Test:** `a_lookup_that_fails_leaves_the_known_addresses`.
- **Cost:** a name that has been deleted is still dialled at its last address, until the process restarts.
