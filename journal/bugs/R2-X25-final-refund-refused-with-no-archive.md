# X25. The repeat of a final refund was refused while the archives were down

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** The SDK threw `no_archive`, `wallet serve` answered `unavailable`, and `refund --json` printed no JSON. The documents let a caller take those for an unpaid refund.

**Cause.** The original's receipt is fetched before the task exists, so that failure did not pass through the check of where a bill stands.

**Fix.** Such a failure is `unknown`, and `refund --json` reports early failures as it does later ones. `unknown_payment` remains for an original that every archive says it lacks.

**Tests.** `a_final_refund_is_not_refused_while_the_archives_are_down` in `crates/cli`, and "does not refuse a final refund…" in the SDK's `standing.test.ts`.

**Cost.** The repeat gets its receipt only once an archive is back. The Rust wallet files a refund under the original's payer, whom it learns from that receipt.
