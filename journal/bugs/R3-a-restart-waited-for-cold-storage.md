# A restart answered nothing until cold storage was back

- **Found by:** a tester of the operator's tools (a model) saw it once, and a new test of another fix then hung on it.
- **How it showed:** with `local_periods_mib = 0` and the storage away, a restarted archive did not even answer `/ready`.
- **Cause:** a period left the local disk before the index's checkpoint had passed it, so the start had to read it back.
- **Fix:** such a period stays. With cold storage there is a checkpoint at least once a period, as there is by default.
- **Test:** `no_period_leaves_the_disk_for_a_place_that_lacks…`, which restarts beside a blank volume.
- **Cost:** none with the default sizes.
