# `request --mirror` made a new mirror where a disk was not mounted

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** The mirror was given as a mount point, and its disk was away. The next `request --mirror` made a folder on the till's own disk and went on, so later requests had one disk only.

**Cause.** A missing mirror stopped the till, but giving the same folder again counted as replacing it, and scripts give it every time.

**Fix.** The folder that a till already has as its mirror is never made again. To replace a lost disk, the operator makes the folder that the error names, or gives another.
The SDK's mirror is a journal that its caller opens.

**Tests.** `a_mirror_whose_disk_is_not_mounted_is_not_made_anew`.
It fails without the fix.

**Cost.** One more step when a mirror's disk is replaced.

**What remains.** A till that is new, or has lost its own folder, cannot know that a mirror was ever there. The operations guide therefore says to give a folder below the mount point, which is missing when the disk is.
