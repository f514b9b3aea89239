# A restarted bank waited for archives that it did not need

- **Found by:** testers of the bank and of the record (models).
- **How it showed:** beside one hung archive of three, a restarted bank took no freeze for 10 s, and beside three for 23 s. With two down and one saying `catching_up`, it never answered.
- **Cause:** it waited for every feed that had not failed, and took each refusal for progress.
- **Fix:** the wait ends once a majority has been read whole, or 10 s after the last page, however the archives fail. Answering early is safe, since each answer has a horizon unless its own poll succeeds.
- **Test:** `a_bank_that_has_read_a_majority…`, and `with_no_feed_ended_a_bank_waits_for_ten_seconds…`.
- **Cost:** a restored bank whose first pages each take over 10 s begins to answer, with horizons, before it has read them.
