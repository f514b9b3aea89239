# A starved program lost its first handshake

Status: fixed

**Found by.** A developer who was checking tests.

**How it showed.** `audit`, at nice 19 beside a busy loop, failed with `tls handshake eof` in 3 of 4 runs.

**Cause.** The TLS library's first random byte in a process costs some 75 ms of CPU. It was drawn during the handshake, while the server's deadline ran.

**Fix.** The library is seeded when it is set up, and a client sets it up before it dials.

**Tests.** The same case failed in 0 of 3 runs afterwards. `a_client_has_seeded_its_randomness_before_it_dials` compares the CPU that a thread uses before dialling and in its first greeting, which a busy machine does not change. It fails without the seeding.

**Cost.** None. The same work is done earlier.

**What remains.** A program that is starved for the whole of a handshake's deadline still loses that link.
