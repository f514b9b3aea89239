# A suspended bank's payments passed for a flood

- **Found by:** a model, which wrote it into the manual.
- **How it showed:** by reading, and in the test below. Over 200 barred payments a second raised a gateway's alarm, which slows every link that has had no receipt.
- **Cause:** `is_waste` counted every refusal for a bank. The others of that kind need no account, but this one needs an allowance that holds, and honest wallets bring it about by retrying.
- **Fix:** it is not counted.
- **Test:** `the_barred_payments_of_a_suspended_bank_s_customers_are_no_flood`.
- **Cost:** such payments can be sent as fast as valid ones, and take turns as those do. Their backlog still stops at the gateway.
