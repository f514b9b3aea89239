# A bank that was put back with its old key said ready

- **Found by:** a tester of the bank (a model).
- **How it showed:** in the overlap, deposits never showed in a wallet that had seen the new key.
- **Cause:** a bank could start with any key that validators still took, but wallets take only allowances of the highest term that they have seen.
- **Fix:** a bank starts only with its newest key. If nobody could tell it of that at the start, it stops once its feed has a payment under a later key.
- **Test:** `a_bank_that_is_put_back_with_its_old_key_does_not_start`, and for the second check `a_bank_that_runs_with_its_old_key_stops_once_the_new_one_has_funded_a_payment`.
- **Cost:** a bank that restarts between the publishing and the move of its key file stays down, and says why, until the file is moved. Wallets go on paying with the allowances that they have.
