# A starting validator kept its retired key, or exited for good

- **Found by:** a tester of the core (a model).
- **How it showed:** it started a few seconds before its witness and the archives, on a disk that did not know of its new key. With both key files it dialled its witness with the old key for ever. With only the new one it exited with 2.
- **Cause:** `identify_anew` asked once, and took silence for an answer.
- **Fix:** it asks until somebody knows the new key, or the witness takes the old one. `/ready` says what it waits for.
- **Test:** `a_validator_that_starts_before_all_others_waits_to_learn_of_its_new_key`.
- **Cost:** a validator whose only key was never published now waits, and says why, where it used to exit.
