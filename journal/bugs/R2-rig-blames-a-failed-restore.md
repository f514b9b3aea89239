# The black box blamed a wallet for a restore that had said it failed

**Found by** a run of `local/chance`.

**How it showed.** D35 and D36 were called broken, because a wallet "was restored without" its payments. Its restore had ended with `catching_up` while a bank was coming back from an empty disk.
Others end with `no_archive` or `unreachable`. All three say to retry.

**Cause.** `false_histories` ignored how the restore ended, and the judge demanded the payments of the list that followed.

**Fix.** A restore that fails and leaves the list short is repeated. The judge excuses that list only if a fault of a bank or an archive overlapped the restore, and never after 120 s. So a run with no fault is judged as before.

**Test.** The spoiler `a_restore_fails_after_a_banks_fault_is_over`. In a run of those faults with fewer clients, 6 restores failed and one left its list short. The old rule blamed that wallet, and its repeat found the payments.

**Not explained.** In another such run on three cores, the recorder stopped after 42 s and never ended, so that it printed no error. It now prints one at once.
