# L12. `member init`, run again, replaced keys that had been moved away

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** After the witness's and the bank's keys had gone to their own machines, as the instructions say, a second run made new
ones and published them. The validator never reached its witness again.

**Cause.** It made any key that was not in the folder.

**Fix.** It makes no key for a role that `public.toml` or the network file already has under the member's name. It takes the public half
from there, and writes no config for that role. The witness's public key comes from `validator.toml`, and without that it refuses.

**Tests.** `forming::init_makes_no_key_for_a_role_that_has_moved_to_its_own_machine`. `known/init-again-replaces-moved-keys` showed the bug,
and now passes.

**Cost.** The config of a role that has moved is edited on its own machine.
