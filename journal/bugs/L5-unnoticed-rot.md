# L5. An archive never looked for rot

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** One bit flipped at one archive, unnoticed. When the other's disk was replaced, a final payment was lost.

**Cause.** Nothing reread old entries of the journal.

**Fix.** A scrubber rereads the whole journal in rounds, for a fifth of the time and at low priority. On damage it logs it and sets
`tallyline_archive_damaged`. The index says which bundles and records lay there. Each is fetched from another archive and written back in its place,
a bundle if it has the root, and a record if it is the head or the next record names its hash. The archive serves all the while.

The first fix began a salvage instead, as soon as another archive said that it was ready. If that one lacked the entry or withheld it, the
salvage never ended, and an archive that had served all but one entry served nothing. The scrubber now never begins one.

Reading then found three more faults. Damage was remembered only in memory, so a restart cleared the alarm for up to a round. An I/O error ended the round, and so hid all
that lay beyond it. And the alarm waited until the end of the damage was found, by trying every byte, even of a file that was gone. Now each damaged stretch is noted
at its first byte, in the name of an empty file in the journal's folder, and the alarm is raised from those before a start serves anything. An entry that cannot be read is damaged
like any other. The search for the end steps over missing files, and over 4 KiB after a failed read.

**Tests.** `the_alarm_outlasts_a_restart_until_all_the_damage_is_gone`, `a_bad_sector_hides_no_damage_beyond_it` and `the_alarm_does_not_wait_until_the_end_of_the_damage_is_found`
each fail with the old behaviour put back. Also `rot_is_found_and_mended_before_the_other_disk_is_lost`, `only_the_very_entry_that_was_lost_is_taken_to_mend_a_journal`, and
`rot_that_no_archive_can_mend_leaves_all_else_served`, which failed with the first fix. `storage/unnoticed-rot` went from BUG to ok.

**Cost.** Up to a fifth of a core, and its reads. While there is damage, it also rereads the index's lists of bundles and records.

**What remains.** At full size a round takes days or weeks, and neither that nor a mending was measured. A read may be served
from the page cache. A bad sector is mended only if the disk takes the write, which no test has.
Damage to an entry of another kind (an outcome, a posted receipt, a loss notice), or to a record before a hole or in a log with a broken link,
also only raises the alarm. The operator must then begin a salvage before the other archive's disk is replaced.
