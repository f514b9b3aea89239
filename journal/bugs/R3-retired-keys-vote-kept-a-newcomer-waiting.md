# A retired key's vote kept a seat's next key waiting

**Found by** a tester of polls and restarts (a model), on real processes. No release had it.

**How it showed.** After a handover, the old holder signed a vote with a huge number and posted it in a receipt to one honest archive. The newcomer waited for that archive for good.

**Cause.** [Asking for the newest vote](R3-fork-past-a-vote-in-a-receipt.md) sent votes through `lacks_retired_seal`, a rule made for seals. An archive has a seal from the validator's log, so a false one needs a lying archive. It keeps a vote from anybody.

**Fix.** Only a seal of a retired key casts doubt on the disks. The present key's vote still stops the validator.

**Cost.** Suppose both disks go back to before a change of key, and all that the archives hold of the lost part is a vote of the old key. That vote no longer makes the validator wait. It cannot be told from a thief's.

**Test.** `a_retired_keys_vote_casts_no_doubt_since_anyone_can_post_one_to_an_archive`, in the validator's rules.
