# Empty witnesses and their validators waited for each other

- **Found by:** a tester of keys and recovery (a model).
- **How it showed:** every archive and validator's key had been replaced, members had only the founding file, and all witnesses started empty. No validator started.
- **Cause:** a witness admits only the link key that it knows. Only validators could tell it the new one, and none listened before its witness had answered.
- **Fix:** a validator with a later key listens from the start. Until the logs are compared it answers only `GetAmendments`, and hangs up on all else.
- **Test:** `an_empty_witness_that_nobody_else_can_tell_learns_the_new_key_from_its_validator`.
- **Cost:** such a validator does handshakes while it waits for its witness.
