# An archive from a snapshot was ready without a receipt

**Found by** a tester of the operator's tools (a model).

**How it showed.** One archive was put back from a snapshot while the other was down, and said that it was ready. Replacing the other's disk then lost a receipt that both had acknowledged.

**Cause.** Only an empty journal made `/ready` wait for the other archives.

**Fix.** `Store::why_not_whole` is the one rule. It also holds after any start while an unheard archive's receipt could confirm some payment.

**Rejected.** Waiting for every archive after every start. With one archive down, restarting the others would take them all out of a load balancer.

**Test.** The first in `crates/archive/tests/archive/posted.rs`.

**Cost.** A cancel that stays one vote short keeps a restarted archive unready while another is down. It answers meanwhile.

**What remains.** A snapshot or a backup leaves no sign. If no payment is undecided, the archive is ready without evidence, a release, or an earlier receipt for a payment that the logs have confirmed since.
`an_archive_on_a_snapshot_waits_for_an_earlier_receipt` is expected to fail.
