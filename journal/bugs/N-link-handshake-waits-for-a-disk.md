# `amendment sign` failed while the witness's disk was slow

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** A test of amendments once failed on a busy machine, with `tls handshake eof` from the witness. It was not seen again, and the cause was found by reading.

**Cause.** Handshakes had a thread of their own, but their sockets were watched by the runtime that would use the link. A witness has one thread, which stands still during each fsync. So a few slow ones used up
the handshake's 5 s, and the witness hung up. The command tried only once.

**Fix.** A socket moves to its runtime after the handshake. Signing starts again whenever a running witness loses the link, for up to a minute; recording the same draft twice is harmless.

**Tests.** `a_handshake_does_not_wait_for_the_runtime_that_will_use_the_link` and `signing_outlasts_a_witness_that_hangs_up_during_the_handshake`.
The first fails when the socket moves before the handshake, and the second when signing tries only once.

**Cost.** With a witness that hangs, `amendment sign` gives up after 60 s, where it took 10.
