# A volume that hung raised no alarm, and kept a bank from starting

- **Found by:** a tester of outside services (a model).
- **How it showed:** Both alerts stayed at 0, and a bank that had lost only its books logged nothing but `starting`.
- **Cause:** Looking up a folder, writing and removing had no time limit. Nor had the start's check that `backup` is outside `data`.
- **Fix:** Every call ends after 10 s with no progress, and that check after 5 s. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** The row `hanging` of `whatever_is_wrong_with_one_object_another_copy_is_used`. The start's check was tried only against a mount that never answers.
- **Cost:** A thread stays blocked for each call that hangs.
