# On a closed network, a replaced key was told to retry for ever

Status: fixed

**Found by.** A tester (a model).

**How it showed.** Its bills waited for an archive, with every archive up, and failed with `retry` true.

**Cause.** The bank's refusal of a pass was taken for an outage of the archives.

**Fix.** `Passes` remembers that the bank itself has said `not_the_signer`. An archive's word does not count. Waiting bills then end at once. The code stays `unknown`, since the key cannot learn what other devices paid, but it is final, and says to ask with the current key.

**Tests.** `a_refused_pass_is_worth_a_retry…` in `crates/wallet/tests`, and "a key that has been replaced…" in `closed.test.ts`.

**What it costs.** Nothing.
