# L5. An archive never looked for rot

Status: fixed

**How it showed.** One bit flipped at one archive, unnoticed. When the other's disk was replaced, a final payment was lost.

**Cause.** Nothing reread old entries of the journal.

**Fix.** A scrubber rereads the whole journal in rounds, for a fifth of the time and at low priority. On damage it logs it and sets
`tallyline_archive_damaged`. It begins the existing salvage, which takes what is missing from the other archives, once another archive is
ready and the disk has room for a copy. Repair in place was rejected: outcomes exist only in this journal, and point at its addresses.

**Tests.** `rot_is_found_and_mended_before_the_other_disk_is_lost`. `storage/unnoticed-rot` went from BUG to ok.

**Cost.** Up to a fifth of a core, and its reads. A salvage copies the whole journal, and that archive does not answer meanwhile.

**What remains.** At full size a round takes days or weeks, and a salvage wants as much room again; neither was measured. A read may be served
from the page cache. A sector that fails with an I/O error only raises the alarm, and the disk must be replaced.
If no other archive gives the damaged entry, because it lacks it or withholds it, the salvage that the scrubber began does not end. The archive is then
not ready until the operator allows skipping, where before it served all but that entry. Two damaged archives may also begin within the same moment. Both are by reasoning only.
