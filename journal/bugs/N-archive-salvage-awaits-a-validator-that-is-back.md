# A salvage waited for a validator that was back

Status: fixed

**Found by.** A tester of the core, and a tester of the operators' procedures.

**How it showed.** A salvage that might skip was still waiting 60 s after the validator had returned, and `/ready` advised naming it as gone for good.

**Cause.** The follower passed on what a validator had pruned only if it had yet to *receive* that. It had received those records from another archive, and they waited for a bundle.

**Fix.** It passes that on if it has yet to *take* them.

**Tests.** `a_salvage_that_has_read_ahead_skips_once_the_validator_is_back`. The script is `money/salvage-awaits-a-validator-that-is-back`.

**Cost.** None.

**What remains.** Nothing known.
