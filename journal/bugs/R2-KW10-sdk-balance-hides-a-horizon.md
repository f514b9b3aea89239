# KW10. The SDK's balance is a bare number while the bank is behind

Status: fixed

**Found by.** A model that read the project's own journal.

**How it showed.** `balance()` gave too low a figure unless its caller also read `wallet.horizon`.

**Cause.** The bank's `horizon` was a note beside the answer.

**Fix.** `balance` asks again for 3 s, and then throws `catching_up`, with the figure in `members.atLeast`.

**Tests.** "keeps its highest allowance, and passes on the horizon…" in `sdk/typescript/test/wallet.test.ts`.

**What it costs.** A program that showed "at least" must take that figure from the error.
