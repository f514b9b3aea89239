# A bill failed for good with `pass_needed` while its account was being changed

Status: fixed

**Found by.** Testers (models).

**How it showed.** The SDK gave up on the bill, and `wallet serve` answered 500.

**Cause.** A pass was renewed once. If another order voided the new one too, the refusal was passed on as final.

**Fix.** That refusal may be retried, so a wallet treats it as any other failure of its bank that will pass.

**Tests.** `a_refused_pass_is_worth_a_retry…` in `crates/wallet/tests`, and "a new pass that is voided at once…" in `http.test.ts`.

**What it costs.** Nothing.
