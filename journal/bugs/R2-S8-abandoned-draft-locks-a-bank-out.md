# An abandoned draft locked a bank out

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** one key was drafted for two terms. Once the earlier draft was completed too, the bank said that its key had been replaced.
- **Cause:** `term_of_bank` gave the lowest term of a key.
- **Fix:** it gives the highest.
- **Test:** `a_key_keeps_its_later_term_when_an_abandoned_draft_for_it_is_completed`.
