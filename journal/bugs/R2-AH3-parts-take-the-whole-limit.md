# One large unwanted payment stopped a shop's other refunds

- **Found by:** a tester of the clients (a model). [The fix of AB4](R2-AB4-pay-back-above-the-daily-limit.md) had brought it.
- **How it showed:** With a limit of 100, a given-up payment of 5,000 went back in parts. Another customer's pay-back of 5 waited, and a refund of 1 was refused. That would have lasted 50 days.
- **Cause:** A part took all that the day allowed, within seconds of midnight.
- **Fix:** a part leaves half of the limit, in both languages. The payment takes twice as long to go back, and its last part may still take a whole day's limit.
- **Test:** `an_unwanted_payment_above_the_daily_limit_goes_back_in_parts`, and the same in the SDK's `several-tills.test.ts`.
