# A busy bucket stopped a restored bank

- **Found by:** a tester of outside services (a model).
- **How it showed:** The bucket asked for a pause of 20 s, and the bank exited.
- **Cause:** Only the archive's disks waited out an outage.
- **Fix:** Every disk does, until its node stops. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `a_read_waits_until_its_place_is_back`.
- **Cost:** Requests that need such a file wait.
