# One passing read error destroyed the only copy of a validator's log

- **Found by:** a tester of keys and recovery (a model). The fixes of U7 and H8 caused it.
- **How it showed:** one disk was lost. At the other's start, the last sector gave `EIO`, for that start only. The signed end was cut off, so the key could never sign again.
- **Cause:** a damaged end was dropped when the log was opened, before anyone knew whether the other copy had it.
- **Fix:** it is only set aside, in memory. The files change when something is written in its place, and the comparison writes nothing unless one copy has all that is owed. Patches of that end are kept as long.
  The log also steps back to a record that starts outside the bad sector, since a disk takes no write to a part of one. That used to take a second start.
- **Rejected:** asking the other copy before opening. A witness cannot ask, and would have needed a state in which it has no log.
- **Test:** `a_passing_read_error_costs_the_only_copy_nothing`.
- **Cost:** one more small read when a log is opened.
