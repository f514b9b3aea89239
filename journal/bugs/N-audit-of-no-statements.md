# An audit of a folder with no statements passed

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** `audit --cut` on an export or a bare mount point said that every signature was checked and 0 payments were confirmed, and exited with 0.

**Cause.** No statements gave the empty cut.

**Fix.** It is bad usage, as for `settle --check`.

**Tests.** `end_to_end: one_cut_gives_one_digest_from_every_source` and `storage/audit-of-no-statements`.

**Cost.** None.
