# A frozen shop sold after its closing

- **Found by:** a tester of the tills (a model).
- **How it showed:** After a freeze, a sale and a closing, the till opened one more sale, which it could not refund.
- **Cause:** The refusal `account_frozen` counted as a bank that is down, so the next sale did not wait for the answer.
- **Fix:** A freeze, or any final refusal, is an answer.
- **Test:** "a sale waits for a bank whose last answer was that the account is frozen", in the SDK. Rust has no test of its own, since that would rest on the 2 s wait.
- **Cost:** A frozen shop's sales wait for the bank as any other's do.
