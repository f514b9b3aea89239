# After a run beside a wrong volume, an archive ignored its stored index

- **Found by:** a tester of the storage fixes (a model).
- **How it showed:** With no index and a late volume it did not exit, and later built the index from all history. A test had shown this, and its steps had been taken out.
- **Cause:** Any noted damage was taken for the operator's wish to salvage, before the storage was even asked.
- **Fix:** It asks the storage first, and then reads the noted stretches. Only damage that is still there rules out the stored index.
- **Test:** `no_period_leaves_the_disk_for_a_place_that_lacks_the_older_ones_and_no_index_is_built_beside_it`, which has its steps back.
- **Cost:** That start still reads every stretch that was noted, which can be all cold history, though it indexes none. Trying only each stretch's first entry would miss rot further on, and the operator could then never begin a salvage.
