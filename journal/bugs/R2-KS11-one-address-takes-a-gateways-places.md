# One address could take a gateway's places for copies, and all its inquiries

- **Found by:** the fixer of S11 (a model), by reading.
- **How it showed:** in the tests below. With one address's requests in every place, another's retry, backlog or question for the archives got `busy`.
- **Cause:** semaphores, which serve whoever comes first.
- **Fix:** every bound on a gateway's requests is `Slots::within`, where the network with the most gives way, from the widest prefix down. At the backlog's window, 64 requests of an address wait at a time.
- **Tests:** `crates/gateway/src/tests.rs`, which also sends S11's batches through their route's handler, and `a_request_waits_behind_only_one_window_of_another_address_s`.
- **Cost:** a lock for each copy that comes over HTTP. First attempts take none in their second.
- **What is left:** a crowd from as many separate networks as the honest payers have gets as large a share. Before a signature is checked, the address is all that a gateway knows of a sender. A token that comes with a receipt could tell returning payers from the crowd, and is not built.
