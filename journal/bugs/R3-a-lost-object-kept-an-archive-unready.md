# A lost object kept an archive unready until someone acted

- **Found by:** a reviewer of cold storage (a model).
- **How it showed:** its bundles and records were mended, but banks' feeds got 503 across that part for good.
- **Cause:** outcomes and posted receipts had no second copy, since no other archive has their very bytes.
- **Fix:** each period's other entries are stored once more, as its *spare*, under the archive's key. With that and another archive, the period is mended, packed and stored again.
- **Rejected:** salvaging unasked, which reads all history and answers nothing meanwhile. Parity across objects, which would have to read many whole periods to mend one.
- **Test:** `a_lost_object_is_made_again_from_its_spare_and_another_archive`.
- **Cost:** one more object for each period, and one more reading of the period's bundles, which was not timed at the peak.
- **What is left:** periods that an earlier release stored have no spare. Nothing looks whether a spare is still there.

An archive that could not read its storage also closed a reader's link without a word, so an audit said only `the peer closed the link`. It now says why: `a_reader_is_told_that_cold_storage_is_why_its_link_ends`.
