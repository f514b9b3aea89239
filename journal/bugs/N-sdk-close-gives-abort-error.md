# Closing an SDK wallet rejected `pay` with an `AbortError`

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A `pay` whose payment was on its way threw an `AbortError`, while one that waited for its turn threw `closed`.

**Cause.** `close` ends each delivery by a signal, whose reason reached the caller.

**Fix.** A delivery, or a wait for a bill's turn, that fails once the wallet is closed throws `closed`. A payment that was saved stays in the journal, and may still be confirmed.

**Tests.** "tells whoever waits for a payment that it has been closed".

**Cost.** None.
