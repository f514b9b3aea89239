# Three clients mishandled an archive's new refusals

Status: fixed

**Found by.** A tester of the fixes to an archive's refill.

**How it showed.** While a restarted archive waited to hear another, its explorer said that real evidence proved nothing. `amendment fetch` succeeded without a published
suspension when the only archive that was up had an empty disk. After a refill, the explorer's "Try again" sent a refused cursor for ever.

**Cause.** The explorer did not read the `held` member of a `catching_up` refusal, and treated a refused cursor like any failure. `Amendments::catch_up` took `held` for a whole list.

**Fix.** The explorer verifies what is `held`, and starts a list again when its cursor gets a 400. `catch_up` still takes what is `held`, but no longer calls it whole. So `fetch`
saves what it has learnt and fails, `propose` and `sign` warn, and a Rust till waits with a pay-back to another bank, as the SDK's already did.

**Tests.** `a_ready_archive_does_not_call_whole_what_an_absent_archive_or_validator_may_add_to`, and the explorer's "starts a list again when its cursor is refused" and "verifies
evidence that an archive holds while it is catching up". The scripts are `bank/explorer-withholds-evidence`, `storage/fetch-hides-catching-up` and `storage/explorer-keeps-a-refused-cursor`.

**Cost.** If every archive that is up has restarted since another went down, `fetch` fails, until that one returns or is taken out of the archives' network files. Pay-backs waited too, [at first](N-till-absent-archive-stops-pay-backs.md).

**What remains.** Nothing that is known.
