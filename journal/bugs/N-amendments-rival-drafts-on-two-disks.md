# Rival drafts on the two disks keep a witness from being ready, or let both be signed

Status: fixed

**Found by.** A tester of banks with no archive and of witnesses.

**How it showed.** In `known/witness-never-ready-with-a-rival-draft`, a witness's backup had a draft whose signing had failed, and a rival had been signed since. The witness never turned ready (D46).
Had the validator's disk then been lost, or had the unsigned draft had the higher version, the validator would have signed it too (D44).

**Cause.** Each copy kept one draft for a bank: the higher, or else its own. So the copies never agreed, and a merge could forget a key that had been signed.

**Fix.** A copy is a set, and a merge is the union. A draft is forgotten only for a later one with its key. One that has a rival in the set is not signed.

**Tests.** `protocol: copies_with_rival_drafts_merge_to_one_that_allows_neither`; `cli: a_witness_that_comes_back_with_a_rival_draft_turns_ready_and_the_rival_is_never_signed`; the script.

**Cost.** The file `amendments/signed` has another format. Such a validator will not repeat the signature that it did give.
