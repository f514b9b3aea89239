# With no archive or gateway, a validator never learned a resumption

- **Found by:** a tester of the fix of [Q6](R2-Q6-validator-never-learns-a-key.md) (a model). The report was lost, and a fixer (a model) worked the fault out from an unfinished fix.
- **How it showed:** a validator and its witness missed a bank's resumption, and could ask no archive or gateway. With another validator down, that bank's payments stayed pending.
- **Cause:** a relay gave a validator its amendments only after `unknown_key`.
- **Fix:** it does so after `suspended` and `unknown_bank` too.
- **Test:** `with_no_gateway_a_wallet_tells_a_validator_of_its_banks_resumption`.
- **Cost:** a suspended bank's first payment on a link has the relay send each amendment once.
