# A payment died though the quorum was back before its deadline

- **Found by:** a tester of the whole scheme (a model).
- **How it showed:** two of six validators restarted. Payments with 9 s to live died, though a new one had been confirmed 2 s before their deadlines.
- **Cause:** a gateway with no quorum does not keep such a payment, and the payer paused for up to 4 s, or 30 s over HTTP, whatever its deadline.
- **Fix:** every wait passes through `before_deadline`, which cuts it to half of the time that is left, until under 500 ms is. The courier, the lab's wallets and the SDK all do so.
- **Tests:** `whenever_an_outage_ends_a_copy_leaves_with_half_of_the_time_that_was_left`, and the SDK's "copies come closer together as the deadline nears…".
- **Cost:** about three more copies for each payment that expires in an outage. The time left is read from the device's own clock, so one that is fast by more than that gains nothing.
