# A removed auditor's stream went on for up to 30 s

**Found by** a tester of the operator's tools (a model).

**How it showed.** It was sent a payment that was made 12 s after its removal.

**Cause.** One timer of 30 s covered both the cheap check against the network and the question to the archives.

**Fix.** The cheap check runs every 2 s, in the doors that all servers share.

**Tests.** `a_removed_members_stream_ends_within_seconds`.

**Cost.** A hash and a look-up every 2 s for each open stream of a closed network.
