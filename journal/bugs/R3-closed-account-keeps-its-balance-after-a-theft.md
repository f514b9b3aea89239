# After a theft of the bank's key, a closed account kept its balance

- **Found by:** the author of the steps for such a theft (a model).
- **How it showed:** the thief revoked every generation of an account but the highest. Its closing then never got 200, and no withdrawal was confirmed, so it showed its old balance for good.
- **Cause:** the bank signed under the account's generation, which validators had been told to refuse.
- **Fix:** a revocation spares the generation that it names, and no order follows a closing. So the bank signs for a closed account under the highest, and gives its passes that too, since its own cancel would revoke any other. The holder of an open account [still cannot pay](R2-KL11-account-after-a-stolen-bank-key.md): giving it that generation would leave none above it for a freeze.
- **Test:** `an_account_whose_generations_a_thief_of_the_banks_key_has_used_up_can_be_closed_and_emptied`, and the same theft in `restoring_banks/leaving.rs`.
- **Cost:** up to nine bytes in each of the bank's payments from a closed account.
