# J1. The SDK's queue of pay-backs showed no pass

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** On a closed network the archives answered 401 to that queue's searches. So a shop with a new key kept two payments for one order.

**Cause.** Passes go with an abort signal. The queue gave its work a signal of its own, which had none. A reader of the till asks much the same with a pass, which hid this.

**Fix.** The work uses the till's signal, which ends at the same moment. The other queues only hand over proofs and read a payment's state, which need no pass.

**Test.** "a till that nobody reads shows its pass when it asks what to pay back", in `closed.test.ts`.
