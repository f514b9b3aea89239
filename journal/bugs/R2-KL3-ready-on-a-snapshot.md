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

## What remains

A snapshot or a backup leaves no sign. While another archive is down, or so slow that no link opens, and no payment is undecided, the archive is ready without that one's evidence, releases, and earlier receipts for payments that the logs have confirmed since.
With 2.5 s of delay, the story above still loses the receipt. `an_archive_on_a_snapshot_waits_for_an_earlier_receipt` is expected to fail.

- Waiting for every archive at every start would end that. But the black box demands that a restarted archive be ready while another is down, in `an_archive_is_away` and `pruning_waits_while_most_archives_are_away`, and the two starts look the same.
- An archive could leave its journal's cursor with the validators every second, and compare at a start. That would notice most snapshots. It needs new messages, and misses one if the validators have restarted since. It was not built.
