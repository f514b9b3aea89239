# A retired key halted its validator at every start

- **Found by:** a tester of the core (a model).
- **How it showed:** a stranger showed a starting validator a far seal of its old key, and it wrote `HALTED`.
- **Cause:** an old key was ignored only once the log had a seal of the new one, and greetings are heard before that seal.
- **Fix:** `check_shown` never takes an old key's signature. The first fix still took it from an archive, so one that lied could halt the validator. Now such an archive only fails to vouch for the disks,
  which it could do by staying silent. If a majority shows such a seal, the validator waits and says why.
- **Tests:** `a_retired_key_stops_no_validator_and_casts_doubt_only_before_the_new_keys_first_seal`, and `a_retired_key_stops_no_validator_from_one_archive_and_keeps_it_waiting_from_most`.
- **Cost:** at the new key's first start, on two snapshots, a minority of the archives no longer stops it, even by answering first. See [what no rule can do](R2-U3-KL1-old-disks-are-vouched-for.md#what-no-rule-can-do).
