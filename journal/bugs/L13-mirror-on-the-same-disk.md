# L13. By default a bank's mirror was on its data's disk

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** `member init` put both folders under one, and `member check` passed. One lost disk lost every deposit.

**Cause.** The mirror had a default, and a shared disk was only logged.

**Fix.** `--bank` requires `--mirror`. A bank does not start with both folders on one file system, which also catches a volume that is not
mounted, and it finds that out before it writes anything. `member check` says the same. Trials say `--one-disk`, which sets `one_disk =
true`.

**Tests.** `forming::a_bank_s_mirror_must_be_named_and_on_another_disk`, and the bank's
`a_bank_refuses_a_mirror_that_would_be_lost_with_its_data`. `known/default-mirror-shares-the-disk` showed the bug, and now passes.

**Cost.** One more option, and one more config key. A bank whose mirror's disk has failed waits for another, or for `one_disk`.

**What remains.** Two file systems on one physical disk pass for two disks.
