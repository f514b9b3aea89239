# A mistyped time zone passed for UTC

- **Found by:** a tester of the clients (a model).
- **How it showed:** `TZ=Europe/Berln` gave statements by UTC days.
- **Cause:** `TimeZone::system` falls back silently.
- **Fix:** reading a day or a local time fails, and names `TZ`. Nodes still start, since most read no date. A time that is only shown says that it is UTC.
- **Test:** `a_day_is_not_read_in_a_time_zone_that_is_mistyped`.
