# Two small faults in the verdict on a proof

Status: fixed

**Found by.** Testers (models).

**How they showed.** Base64 with more than two `=` passed in Rust, and was refused by the SDK. `verify --kind receipt,cancel --json` gave a cancel the `kind` `receipt`.

**Causes.** The SDK took off at most two. The JSON had a fixed word.

**Fixes.** The SDK takes off any number, since padding carries nothing. The JSON names the kind that `--kind` checks.

**Tests.** "base64 with too much padding" in `vectors/`, and `json_tells_a_cancel_from_a_receipt` in `crates/cli/src/commands/verify.rs`.

**Cost.** A program that passes `--kind cancel` now reads `cancel` there.
