# KC4. A device that paid without a pause shut out a slower one

Status: fixed

**Found by.** A tester (a model).

**How it showed.** Each payment of the slower device was signed on a point that the quicker had just used, and died. Its bill failed unpaid.

**Cause.** A payment must know all that lies below it. The loser gets no yes, so the quick device never learned that another waited.

**Fix.** After four such losses, a device knocks: it cancels one point that the other has yet to reach. The other pauses when it gets there. See [taking turns](../wallets/taking-turns.md).

**Tests.** `crates/payer/tests/decisions/turns.rs`, and "gets a turn from a quicker device…" in the SDK's `catching-up.test.ts`.

**Cost.** A knock kills one payment of the quick device, which signs it again after 2 to 10 s. A bill with less time left than that fails unpaid. The slow device needs about ten of its own tries' time for a turn, so a bill with little patience still fails unpaid. A quick device of an earlier release does not pause.
