# A liar could keep a gateway from using an honest validator's earlier vote

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** By reading, and then in tests with scripted validators. A liar makes the β + 1st citation of an earlier bundle, is asked for the body, and sends a false one. A payment that needed
an honest vote on that bundle then got no receipt from that flight. It had to wait for its wallet's retry.

**Cause.** Places are neither asked for nor taken in a bundle that is being fetched. Distrusting the liar made the bundle lone again, so it was no longer fetched. But a flight asked each validator for places only once.

**Fix.** When distrust makes a bundle lone, its voters may be asked again, once any reply that they owe has come.

**Tests.** The last four in `crates/relay/tests/replays.rs`, one for each order of events. Three fail without the fix.

**Cost.** A flight may ask a validator once more for each liar that it catches. Each request is charged as the first is.
