# N. A restarted archive believed pages whose sync had failed

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** It was found by reading. After a failed sync Linux may keep the lost pages in its cache and call them clean. The next
start would read them, sync nothing, and tell the validators that they could prune.

**Cause.** The journal's tail was synced at a start, and not written again.

**Fix.** A start writes again all that lies beyond the last noted sync, before it replays anything.

**Tests.** `a_start_writes_again_what_no_sync_is_known_to_have_covered`. No real failing disk was tried.

**Cost.** About a second's worth of journal is rewritten at each start.
