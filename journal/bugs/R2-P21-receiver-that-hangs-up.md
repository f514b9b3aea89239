# A receiver that hung up after its 413 stopped a webhook

- **Found by:** a tester of [X24's fix](R2-X24-webhook-events-under-two-ids.md) (a model).
- **How it showed:** the reset destroyed the answer. The post then counted as perhaps booked, and was never halved.
- **Fix:** a reset counts as a refusal, since that is what closing with unread bytes gives.
- **Test:** `a_webhook_halves_a_post_on_which_its_receiver_has_hung_up_unread`.
- **Cost:** a proxy can also reset a post that was booked. Its events come again under other ids only if the receiver's limit is lowered before the next copy.
