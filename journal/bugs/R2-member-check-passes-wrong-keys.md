# `member check` passed a corrupt auditor's key, and another member's keys

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** it exited with 0 for both.
- **Cause:** it read only the keys that a config names, and asked only whether the network lists them.
- **Fix:** it reads `auditor.key` too, and compares each key's entry with the member's `public.toml`, if that is in the folder.
- **Test:** `the_check_names_each_mistake`.
