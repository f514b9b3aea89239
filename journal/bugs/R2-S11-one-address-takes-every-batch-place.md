# One address took all of a gateway's places for batches

- **Found by:** a tester of the doors (a model).
- **How it showed:** with 600 requests open from one address, most of another's batches got `busy`.
- **Cause:** one semaphore served all, first come, first served.
- **Fix:** the places are `Slots`, as connections are. When all are taken, the network with the most loses one, and that request gets `busy`.
- **Test:** `an_address_that_holds_every_place_for_requests_gives_way_only_to_another`. `no_address_keeps_every_place_for_batches` goes through the route's handler.
