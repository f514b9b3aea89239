# The library's `Reader` kept the archives that it started with

- **Found by:** the author of the live view (a model).
- **How it showed:** it never called an added archive. Once those of its start were gone, it waited for whatever only an archive has. `tallyline follow` stopped instead.
- **Cause:** it followed no amendments, and its view counted denials against the first number of archives.
- **Fix:** it follows the amendments. Only the denials of archives that are listed now count, against their number. A removed archive's seat is never given to another, so its late answer cannot pass for its successor's. `follow` goes on.
- **Tests:** `a_running_reader_calls_an_added_archive` and `only_half_of_the_archives_that_are_listed_now_can_deny_a_payment`.
- **Cost:** each reader asks an archive once a second, and has one more thread for each change that adds an archive.
