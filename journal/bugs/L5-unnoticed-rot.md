# L5. An archive never looked for rot

Status: partly fixed

**How it showed.** One bit flipped at one archive, unnoticed. When the other's disk was replaced, a final payment was lost.

**Cause.** Nothing reread old entries of the journal.

**Fix.** A scrubber rereads the whole journal in rounds, for a fifth of the time and at low priority. On damage it logs it and sets
`tallyline_archive_damaged`. The index says which bundles and records lay there. Each is fetched from another archive and written back in its place,
a bundle if it has the root, and a record if it is the head or the next record names its hash. The archive serves all the while.

The first fix began a salvage instead, as soon as another archive said that it was ready. If that one lacked the entry or withheld it, the
salvage never ended, and an archive that had served all but one entry served nothing. The scrubber now never begins one.

**Tests.** `rot_is_found_and_mended_before_the_other_disk_is_lost`, `only_the_very_entry_that_was_lost_is_taken_to_mend_a_journal`, and
`rot_that_no_archive_can_mend_leaves_all_else_served`, which failed with the first fix. `storage/unnoticed-rot` went from BUG to ok.

**Cost.** Up to a fifth of a core, and its reads. While there is damage, it also rereads the index's lists of bundles and records.

**What remains.** At full size a round takes days or weeks, and neither that nor a mending was measured. A read may be served
from the page cache. A sector that fails with an I/O error only raises the alarm, and the disk must be replaced.
Damage to an entry of another kind (an outcome, a posted receipt, a loss notice), or to a record before a hole or in a log with a broken link,
also only raises the alarm. The operator must then begin a salvage before the other archive's disk is replaced.

By reasoning only:

- Damage is remembered only in memory. A restart clears the alarm until a round gets there again, which may be weeks. An operator who trusts it meanwhile may
  replace the disk that has the only whole copy.
- An I/O error ends the round, and the next begins at the first byte. So until a restart, nothing beyond a bad sector is reread or mended.
- The alarm is raised only once the end of the damage is found, by trying every byte. For a file that is lost or cut short, that is long after its beginning was seen.
