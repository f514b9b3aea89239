# One address took all of a gateway's places for batches

- **Found by:** a tester of the doors (a model).
- **How it showed:** with 600 requests open from one address, most of another's batches got `busy`.
- **Cause:** one semaphore served all, first come, first served.
- **Fix:** the places are `Slots`, as connections are. When all are taken, the network with the most loses one, and that request gets `busy`.
- **Test:** `an_address_that_holds_every_place_for_requests_gives_way_only_to_another`. It does not go through the route: two tries at that, with no quorum and with forgeries, timed out.
- **Left open:** the places for retries and the backlog, and the 32 inquiries at the archives, are still first come, first served.
