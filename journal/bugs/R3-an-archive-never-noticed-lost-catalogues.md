# An archive did not notice that its catalogues and stored index were gone

- **Found by:** a tester of the storage fixes (a model).
- **How it showed:** It said that all was well until its next period. On a new disk it then found no history.
- **Cause:** The stocktaking listed only the periods, and the mover believed its memory of what it had published.
- **Fix:** Each stocktaking also looks for that catalogue and its index. If either is gone, the mover begins as after a start, and no longer goes on from an index that lacks a piece.
- **Test:** `lost_catalogues_and_a_lost_copy_of_the_index_are_stored_again_at_once`.
- **Cost:** Two more listings and one read in each stocktaking, which rests longer to match. The new index is named only once the next period has ended. Lost spares are not made again.
