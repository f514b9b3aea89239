# With the gateways hung, a third archive was first asked after 4.7 s

- **Found by:** a tester of the clients (a model). With the gateways and two of three archives frozen, two SDK payments of six took 4.8 s.
- **Cause:** one archive got a copy at 600 ms, and one at 700. The next copy of any kind left 4 s later.
- **Fix:** the last hedge goes to every archive that has had none (`archives_to_ask`, in the SDK and the lab's wallets). Rust wallets go straight to the validators, and never had the fault.
- **Tests:** the SDK's "with every gateway hung, the one archive that answers is found within the second", and `every_archive_is_asked_within_the_second`.
- **Cost:** while every gateway hangs, a payment that the first archive has not confirmed in 100 ms takes three of the strangers' places and not two.
