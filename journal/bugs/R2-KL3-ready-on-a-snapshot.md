# An archive from a snapshot was ready without a receipt

**Found by** a tester of the operator's tools (a model).

**How it showed.** One archive was put back from a snapshot while the other was down, and said that it was ready. Replacing the other's disk then lost a receipt that both had acknowledged.

**Cause.** Only an empty journal made `/ready` wait for the other archives.

**Fix.** `Store::why_not_whole` is the one rule. It also holds after any start while an unheard archive's receipt could confirm some payment.

**Rejected.** Waiting for every archive after every start. With one archive down, restarting the others would take them all out of a load balancer.

**Test.** The first in `crates/archive/tests/archive/posted.rs`.

**Cost.** A cancel that stays one vote short keeps a restarted archive unready while another is down. It answers meanwhile.

## An archive that is slow

**How it showed.** An archive was put back from a backup, and reached the one with a timely receipt by a line with 1.5 s of delay. All three were ready after 3.8 s. That one then got a new disk, and a cut-off owed 0 in place of 777.

**Cause.** A time-out of 3 s ended the wait for `/ready` in the middle of the copying.

**Fix.** It now ends only the wait to answer questions. `/ready` waits for the receipts of each archive that answers. In the same story all were ready after 6.4 s, and the cut-off owed 777.

**Test.** `a_restarted_archive_is_not_ready_while_it_is_copying_anothers_receipts`.

**Cost.** A lying archive that gives pages for ever keeps a restarted one from saying ready, until it is removed. That one answers meanwhile.

## An archive that is out of reach

**How it showed.** With 2.5 s of delay no link opened, and the story above still lost the receipt. So it did with the other archive down, once the logs had confirmed the payment late.

**Cause.** A failed attempt to reach an archive ended the wait for it, unless some payment was undecided.

**Fix.** The rule that was rejected above: after any start, `/ready` waits for every listed archive's receipts, and names those that it lacks. Only a network in which nothing had been stamped does not wait.
Serving does not depend on that. `status` counts such an archive as serving, and the warning of `request` goes by `ready` in `/v1/status`.

**Not built.** An archive could leave its journal's cursor with the validators, and wait only if that is ahead of its disk. That misses a snapshot if the validators have restarted since, and a receipt taken after the last note.

**Tests.** `an_archive_on_a_snapshot_waits_for_an_earlier_receipt`, which had been expected to fail. Others demanded `/ready` of a restarted archive while another was down, which is this bug, since the two starts look the same. With the fix taken out, the test of a snapshot and `a_restarted_archive_answers_but_is_not_ready_until_it_has_heard_an_absent_one` were later seen to fail.
The first test in `posted.rs` and the black box's `Rig.is_back` now demand that it answers questions, and names only archives that are really down. Their time limits are as before.

**Cost.** While one archive is down, another that restarts stays unready, and raises `NodeNotReady`. A load balancer must go by `/v1/status`, or it would take out archives that serve.
