# Two handovers gave one key two seats

**Found by** a tester of the operator's tools (a model).

**How it showed.** Two holders each wrote a draft from one newcomer's `public.toml`. Both were signed, and published in turn. The second holder halted, and the newcomer took itself for the lower seat at its next start, so both seats stopped.

**Cause.** A validator refused a key that was in effect, and did not look at the drafts that it had signed.

**Fix.** `Drafts::record` refuses a next key that it has recorded for another seat or bank. Any two quorums share an honest validator, so at most one of the two drafts takes effect.
The rule leaves out a new bank's first key, since the manual has an abandoned bank proposed again at another index.

**What is left.** If both holders write their drafts before either has signed the other's, the loser keeps a draft that cannot be withdrawn. It votes on, but cannot change its key.

**Test.** `a_validator_signs_one_new_key_for_only_one_seat_or_bank`.
