# A device that was behind could not keep a short deadline

Status: fixed

**Found by.** Reading. It stood among the README's cases with no test.

**How it showed.** A tablet pays. The phone, which has not heard of that, pays another bill with a deadline of 5 s. Its payment dies as a rival, and the SDK said `dead` after about 100 ms, with nearly all the time left.

**Cause.** Nothing was signed with under 5 s left. That was also the shortest deadline that a caller could ask for, so such a bill could never be signed twice, and one of 6 s had a second for catching up. A request near its expiry was the same.

**Fix.** The 5 s are asked of the caller, once. After that a bill is signed for as long as the promised second is left. The Rust wallet, the SDK and the Python example agree. Raising the shortest deadline would have broken callers, and kept the fault for requests.

**Tests.** `payer: a_device_that_has_missed_anothers_payment_catches_up_within_the_shortest_deadline`, and the SDK's "catches up with another device within the shortest deadline", on a devnet. Both failed first.

**Cost.** A payment with a second to live may be refused by validators whose clocks are fast, and then takes another round to end. Validators enforce the deadline, so nothing is paid late.

**What remains.** Catching up needs an archive.
