# A retired key halted its validator at every start

- **Found by:** a tester of the core (a model).
- **How it showed:** a stranger showed a starting validator a far seal of its old key, and it wrote `HALTED`.
- **Cause:** an old key was ignored only once the log had a seal of the new one, and greetings are heard before that seal.
- **Fix:** `check_shown` never takes an old key's signature from a greeting.
- **Test:** `a_retired_key_stops_a_validator_only_from_an_archive_and_before_the_new_keys_first_seal`.
- **What no rule can do:** before that first seal, an archive that lies and holds the old key can still halt the validator. It says just what an honest archive would if both disks were from before the change, and signing then would be a fork.
