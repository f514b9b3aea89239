# A9. A corrected bill is refused for a false reason

Status: fixed

**Found by.** A tester of the wallet (a model).

**How it showed.** A wrong amount was paid, and paid back in full. A batch, or another device, then refused the right amount until it had been paid back. So did the repeat of a corrected payment that had timed out.

**Cause.** Only `Wallet::start` asked about pay-backs, before the wallet had caught up, and only if every earlier payment had ended. The Python example never asked.

**Fix.** The payer itself asks (`Action::AskReturned`) before it refuses a bill for resembling a final payment, and `Wallet::foresee` asks the same. A no needs a majority of the archives. With fewer the bill is `unknown`, in the SDK too.

**Tests.** `a_wage_that_was_paid_back_can_be_corrected…` in `crates/cli/tests`, `the_right_amount_can_be_paid_once…` in `crates/payer/tests`, and one each in the SDK's `standing.test.ts` and the Python example.

**What it costs.** A look-alike's refusal now takes a question to the archives, and a batch's takes up to a hundred for each 32,768 rows.
