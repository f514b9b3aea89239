# A removed node could use the passes that it had seen

- **Found by:** a tester of removals (a model).
- **How it showed:** a pass that an archive had been shown still opened the others once it was removed, for up to 28 days.
- **Cause:** a pass named no node and no state of the network.
- **Fix:** a pass says how many removals its signer knew, and doors refuse one with too few. A client that is given one with more than it knows learns them first, so the removed node never sees it.
- **Where the number is:** in the microseconds of the expiry. A field of its own, or a place in the digest, would have stopped every client of the last release on a network that has removed a node.
- **Rejected:** a pass for each node, which changes the bank's API and every saved pass. And a pass that signs each request, which `curl` and browsers cannot send.
- **Tests:** `removing_an_archive_voids_the_passes_that_it_has_seen`, `a_wallet_whose_bank_knows_of_a_removal_learns_of_it_before_it_has_a_pass`, and the SDK's `removal.test.ts`.
- **Cost:** at a removal every stream is opened again, and a till whose bank is down then waits for it. For the second until a bank has heard, requests may be told to retry. Passes that people have pasted must be replaced.
- **What it does not reach:** passes that an earlier release signed, which run out in 28 days. And removals after the number has reached 998.
