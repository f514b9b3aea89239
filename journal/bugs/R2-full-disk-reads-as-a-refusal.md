# A full disk reads as a refusal

Status: fixed

**Found by.** A tester of the record (a model).

**How it showed.** On a full disk the SDK's `pay` threw a bare `ENOSPC`, also for a bill that was paid and whose receipt could not be saved. `wallet serve` answered a sale with 500 and `retry: false`. A caller could take either to mean "unpaid, for good", and pay another way.

**Cause.** The SDK passed on whatever its journal threw. That included its own `in_use`, for a journal that was moved. In Rust, `Error::retry` said no for every error that it did not list, and it listed no disk's.

**Fix.** The SDK's store turns the journal's first failure into one error, `not_saved`, with the original as its `cause`. Every call about a bill or a payment ends in `Wallet.#running`, which turns that failure into `unknown`, and names the payment if there is one. In Rust a disk's errors may be retried, unless they are damage that needs the owner. The server answers 503: `unknown` if the wallet has stopped, and `unavailable` otherwise.

**Test.** "is unknown after ENOSPC at any line…" and "names the payment whose receipt it could not save" in the SDK's `standing.test.ts`, and the story `a-shops-failed-disk-refuses-nothing-for-good`.

**Cost.** A program that looked for `ENOSPC` in a wallet's error finds it by following `cause`. An SDK till still passes on its journal's own error, since it makes no claim about a bill.
