# With every archive down, a validator never learned a bank's new key

- **Found by:** a tester of [an earlier fix](R2-validators-talk-to-each-other.md) (a model).
- **How it showed:** it was paused during the change. The archives and another validator then went down, and that bank's payments stopped with five validators ready.
- **Cause:** once it asked no validators, archives were its only source.
- **Fix:** where others ask validators, a validator asks gateways. And since wallets can pay with no gateway, a relay that is answered `unknown_key` gives that validator its amendments.
- **Tests:** `a_validator_learns_a_suspension_from_a_gateway` and `with_no_gateway_a_wallet_tells_a_validator_of_its_banks_key`.
- **Cost:** while most archives are away, each validator makes one request a second to a gateway. A relay has one more idle task for each link.
