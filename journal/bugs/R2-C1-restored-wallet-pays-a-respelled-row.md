# A wallet from a backup paid a respelled row again

- **Found by:** a tester of the clients (a model).
- **How it showed:** with the archives paused for 4 s, `'1001` was paid after `1001`.
- **Cause:** the file was checked once, against a stale wallet, which then caught up while it paid.
- **Fix:** a bill says what the wallet knew when it was checked (`Bill::compared_with`). The payer does not sign it once it has learned of another payment, and the batch then checks that run again. Waiting for the archives was rejected: it would stop every batch in their outage, and one that answers may lag.
- **Test:** `a_backup_that_catches_up_while_it_pays_checks_its_rows_again`.
- **Cost:** one comparison for each bill. Once another device has paid, each remaining run is checked again. A row that is found so late fails alone, and the others are paid.
