# A validator whose witness also missed its new key kept the old one

- **Found by:** a tester of the first fix of S4 (a model).
- **How it showed:** both were off while the key was published, and started before all others. The validator was never ready until it was restarted again.
- **Cause:** it took its witness's consent to the old key for proof, and chose once.
- **Fix:** it follows the amendments from the moment that it has chosen. If the other key that it started with comes into effect, the program replaces itself by `exec`, which is as safe as a kill. A restart inside the process would have had to prove that every thread of the old one had ended.
- **Test:** `a_validator_whose_witness_also_missed_its_new_key_changes_to_it`.
- **Cost:** none for payments. A key that was made after the start still waits for the operator's restart.
