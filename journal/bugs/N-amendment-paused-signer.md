# A paused `amendment sign` keeps its validator from starting

Status: open

**Found by.** A tester of the fix to rival drafts.

**How it showed.** The command was paused while it wrote, and the validator was restarted. It was not ready for the 30 s that it was watched, and said that it was replaying its log. Killing the command cured it.

**Cause.** `drafts::merge` waits for the lock on `amendments` even if it has nothing to add, and the start waits for that merge.

**Fix.** None yet. To try: take no lock when there is nothing to add, and name the wait otherwise.

**Tests.** `known/paused-signer-stops-a-validator`, which is expected to fail.

**Cost.** None.

**What remains.** All of it. The command holds the lock for a few syncs.
