# On a closed network with few validators, a till blamed the archives

- **Found by:** `with_no_quorum_a_request_says_so_and_then_ends_as_its_payment_does`, on a closed network, which is also its test.
- **Cause:** an archive that hears too few validators cannot judge a pass, and its refusal did not say why. That used to begin after 10 s, and [now begins after one](R2-voided-pass-in-a-cut.md).
- **Fix:** the refusal has `waits_for`, which tills of both languages pass on. The SDK's part has no test.
