# M16. The SDK drops a reference that is a number

Status: fixed

**Found by.** A tester of the SDK (a model).

**How it showed.** `reference: 20270117`, as JSON gives it, was paid with no reference, and paid again at each retry. A refund with `number: null` was also made again at each retry.

**Cause.** Only the types forbade these values. `Uint8Array.from(17)` is empty. A null number matched no earlier refund, and was then replaced by the next number.

**Fix.** `referenceBytes` takes only a string or a `Uint8Array`, and `RefundTask` only a whole number or none. Anything else is `malformed`, and nothing is signed.

**Tests.** "refuses a reference or a refund's number of the wrong type, and signs nothing", in `sdk/typescript/test/wallet.test.ts`.
