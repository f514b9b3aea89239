# Two of the lab's hosts shared a draft file

- **Found by:** a fixer who was timing the rebound after an outage (a model).
- **How it showed:** in five runs, validators stopped for good in the middle of the load. The one log that was read in full had `cannot write …/127.0.0.1: No such file or directory`.
- **Cause:** hosts that save to `127.0.0.1` and `127.0.0.2` both wrote `127.0.0.draft` first. The one that lost the race to rename it exited.
- **Fix:** `.draft` is added to the whole name.
- **Test:** `hosts_whose_files_differ_only_after_a_dot_can_save_at_once`.
