# The library's `Reader` keeps the archives that it started with (open)

- **Found by:** the author of the live view (a model).
- **How it shows:** it never calls an added archive. Once those of its start are gone, it waits for whatever only an archive has, until it is started again with a fetched network.
- **Cause:** it follows no amendments. `tallyline follow` does that for it, and stops with the time to go on from.
- **Fix:** none yet. Its links can now follow a list, but its view counts denials against the first number of archives, and by seat. With more seats and the same count, a minority could move the past-perfect time. Both must change together, with the open questions asked again.
- **Test:** `a_running_reader_calls_an_added_archive`, which is expected to fail.
- **Cost:** none.
