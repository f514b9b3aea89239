# A till stopped showing payments after a validator's new key

- **Found by:** a tester of the record (a model).
- **How it showed:** a receipt came while the till could not fetch the key. It then took every archive for a liar over that payment, even once it had the key.
- **Cause:** `Checker`, which banks use too, kept "unknown key" as its verdict on those certificates.
- **Fix:** it keeps only verdicts that cannot change.
- **Test:** `a_parcel_that_came_before_its_key_verifies_once_that_is_known`.
