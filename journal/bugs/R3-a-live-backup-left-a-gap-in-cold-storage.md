# A live backup left a gap in cold storage

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** After losing its disk, the archive ignored every stored period after that backup.
- **Cause:** A short file beside a whole period was never packed, so the period was never stored. A mended period did the same.
- **Fix:** The file is filled from the period and packed again. A gap that stays raises the alert. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `a_short_file_beside_a_whole_period_leaves_no_gap_in_cold_storage`.
- **Cost:** One more packing of that period.
