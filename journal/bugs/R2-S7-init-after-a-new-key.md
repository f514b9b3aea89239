# `member init` after a new key broke the member

**Found by** a tester of the operator's tools (a model).

**How it showed.** The witness refused to start on an empty disk, the parts assembled to another network, and an added bank could not move.

**Cause.** `member init` preferred the key file to what was published, though the network knows a validator or a bank by its first key for good.

**Fix.** Once the member's folder has a network file, the published keys of its validator and bank stay.

**Test.** `init_keeps_a_member_s_first_keys_and_its_bank_s_opening_orders` in `crates/cli/tests/end_to_end`.

**Cost.** To join a new network with new keys, take the old network file out of the folder first.
