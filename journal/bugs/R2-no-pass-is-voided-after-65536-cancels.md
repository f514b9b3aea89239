# After 65,536 revoking cancels, no order voided an account's passes

- **Found by:** a reader of the archive's code (a model).
- **How it showed:** an account had 65,536 revoking cancels. After its next change, archives still took its old pass. A bank sends such a cancel for each change, and to carry floors.
- **Cause:** an archive read only the lowest 65,536, and kept its verdict while their number stayed the same.
- **Fix:** it reads them all, and keeps its verdict while the hash of their rows stays the same.
- **Test:** `an_order_voids_a_pass_however_many_revoking_cancels_came_before`.
- **Cost:** each check of such an account's pass walks all those rows.
