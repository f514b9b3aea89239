# KC1. An account at its limit of holes cannot finish a cancel

Status: fixed

**Found by.** The simulator, with `--plots` seed 2073.

**How it showed.** A cancel overlapped a dead payment at two validators, and two others refused it for too many holes. The next bill waited to the end of the run.

**Cause.** A gateway answered `overlaps` as soon as a receipt was impossible. A release still needs the other validators' yeses, and the payer never heard which holes to fill.

**Fix.** For a cancel, the relay waits for every validator that is not away, and names the holes if any did. Both wallets already fill those.

**Tests.** `a_cancel_that_overlaps_at_some_validators…` in `crates/sim/tests/seeds.rs`, which was expected to fail.

**What it costs.** A cancel's `overlaps` comes with the slowest validator's answer. Wallets do not wait for it, since they read releases from the archives.
