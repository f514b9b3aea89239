# L15. New folders' names were not synced

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** In a simulated power cut, `member init` lost its keys, and a `FileJournal` in a new folder lost its lines.

**Cause.** The files and their folder were synced, but not the folder above, which holds the new folder's name.

**Fix.** `member init`, `devnet`, the folder of evidence and the SDK make their folders durably, and `audit` syncs its listings.

**Tests.** `forming::a_member_s_keys_outlast_a_power_cut`. `storage/new-folder-not-synced`, which also covers the SDK, showed the bug, and
now passes.

**Cost.** One sync for each new folder.
