# An SDK till that was killed while it copied its mirror skipped pay-backs

Status: fixed

**Found by.** A tester of wallets and tills, from reading.

**How it showed.** A till ran without its mirror, and passed over a payment for a request that only the mirror had. It was killed during its next start, and never paid that back.

**Cause.** It copied the mirror's requests first, and then noted that earlier payments must be looked at again. After a kill between the two, nothing showed that the note was due.

**Fix.** The note is written first. The Rust till already changes its mark before it copies.

**Tests.** "pays back what named a request of its mirror, though it was killed while it copied that" in the SDK's `checkout.test.ts`.
It fails when the note is written last: the payment never goes back.

**Cost.** None.

**What remains.** Nothing known.
