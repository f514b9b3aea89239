# A paused `amendment sign` keeps its validator from starting

Status: fixed

**Found by.** A tester of the fix to rival drafts.

**How it showed.** The command was paused while it wrote, and the validator was restarted. It was not ready for the 30 s that it was watched, and said that it was replaying its log. Killing the command cured it.

**Cause.** `drafts::merge` waits for the lock on `amendments` even if it has nothing to add, and the start waits for that merge.

**Fix.** A start [no longer waits for the drafts](N-amendment-unreadable-drafts.md), and the witness exchanges the amendments in effect without waiting for a signer. A merge takes the lock only if it has something to add.
It never waits for it, but fails and is tried again.

**Tests.** `cli: a_validator_votes_while_a_paused_signer_holds_the_lock`; `known/paused-signer-stops-a-validator`.

**Cost.** None.

**What remains.** While a paused command holds the lock, no other signs, and the witness is not ready if it has a draft that the validator's disk lacks.
