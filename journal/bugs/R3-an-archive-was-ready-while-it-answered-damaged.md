# An archive stayed ready while it answered `damaged`

- **Found by:** a tester of the storage fixes (a model).
- **How it showed:** After rot on its own disk, receipts got 503 with no alarm until the scan came by, which can take hours.
- **Cause:** Failed reads were followed up only in periods that were in cold storage alone.
- **Fix:** A read that fails names its file, and the scrubber reads that next. It reads the whole file, since a damaged index can give an address at which no entry begins, and damage noted there could never be mended.
- **A wrong first try:** Two older tests failed. A second reader took the end of a search in progress for an entry's start, and noted damage that nothing could mend, so readers now take turns. And the alarm fell once that one file was mended, while the scan rested with other rot unseen, so a failed read now ends that rest.
- **Test:** `a_failed_read_raises_the_alarm_before_a_scan_comes_to_it_unless_its_address_was_wrong`.
- **Cost:** None while reads succeed. The alarm waits for the reading of one file, at the scrubber's pace.
