# Paces and budgets off a payment's path

These rules keep a liar or a slow peer from holding up a reader, an archive or an audit. The manual leaves them out, since no user has to act on them.
They are as they stood when format 2 was introduced. [One rule for re-sending](one-resend-rule.md), [the work that can wait](work-that-can-wait.md),
[archives as proposers](../endings/archives-as-proposers.md) and [the audit](../banks/audit.md) have the decisions.

## Readers, archives and validators

| When | What happens | Where, in `crates/` |
|---|---|---|
| A payment stays pending | Archives end it in a later round. Until its deadline, readers also send it to the validators that have not voted: after 1 s, then with backoff, and at most about 1,000 payments a second each, whatever the load. A reader sends an isolated payment that is nearly final after about 300 ms, and also asks the archives for receipts. | `reader/src/resend.rs`, `reader/src/view/recovery.rs` |
| A payment's receipt comes from no gateway | Archives name every confirmed payment to the delivery nodes, which fetch those that they lack. | `delivery/src/archives.rs` |
| A bundle gets only noes | The validator signs them once their reasons are on both disks, and logs the bundle only if an archive sent it and has budget left. | `validator/src/rules/{memory,log_budget}.rs` |
| A validator gets a proposal | It checks the support on a worker thread, where proposals have up to half of the time. It votes once in that round, if it is that archive's turn or the wait is over, and remembers the vote until the floor passes it. | `validator/src/rules/{checking,voting}.rs`, `validator/src/rules/ranges/later.rs` |
| A path loses packets | TCP backs off, so a gateway, a reader, an archive or a validator whose link is silent tries new connections, and replaces the link once one gets through. A peer that is only slow keeps its link. | `link/src/dial.rs` |
| A reader's line is narrow | It waits for what it has asked for, asks another source only if that has been much quicker, and asks for less at a time. | `reader/src/follow/{source,window}.rs` |
| One source of a backlog is slow | The reader asks the quickest first, and asks for bodies 2.5 s of log ahead, so that much is read for each wait of half a second. | `reader/src/follow/{pace,sources}.rs` |
| A reader is short of CPU | Logs that a quorum does not need are read little faster than the others, and narrower ranges and its own signature checks wait. | `reader/src/follow/pace.rs`, `reader/src/view/mod.rs` |
| Few validators stamp a bundle | Readers fetch such *lone* bundles from a budget for each log, and validators keep what strangers add to their logs below it. No budget holds up a log that a quorum needs, or more logs than there can be liars. | `reader/src/follow/sources.rs`, `validator/src/rules/intake.rs` |
| Deadlines pass in an outage | When a quorum is back, the archives share the open bundles, and have the validators log their noes as fast as they answer. New disputes go first. | `archive/src/{endings/lanes,review_queue}.rs` |
| A validator forks its log | Its later votes still count, but a cut ends at the broken link. So archives go on sending a payment that needs its vote, at a pace of its own, until the other logs confirm it. | `archive/src/writer/review.rs` |

## Audits and settlements

- A source that falls 5 s behind a pace of 1,000 records a second is left for the next. If all do, they are tried again with more patience, down to two records a second.
  A source has 30 s for each request for bodies. Those that have come are kept, and the rest are asked for again, unless that log is far behind a quorum of the others.
  Later sources are not asked for more than the first gave. A run that fails for lack of a quorum keeps in its export what it did get.
- A liar can give one auditor a loss notice and another the body. So an export fetches a body that it had given up when a cut counts it, and each statement keeps its predecessor's choice
  for every seal under the earlier cut. An audit takes a validator's notices for about two million payments divided by β + 1.
- A statement has a position for every index up to the last bank that is a founder or has dealings in it, so it does not matter which amendments its maker knew.
- Memory does not grow with the history, but for the list of declared gaps and 32 bytes for each 4,096 payments. The work
  is done in unnamed files under `TMPDIR`, which should be a fast disk and not memory.
- `audit` always checks from the first record, since its digest covers every payment's state at the cut. It is `settle` that
  keeps up with a network. An export given as `--from` is looked through once, however little of it is new.
- A payment that stays stuck is asked about at each of its first nine settlements, and then after a quarter of its age each
  time. So a receipt that reaches the archives a hundred settlements late may wait 25 more; `--receipt` settles it at once.
  A statement stops asking once it has 8,192 receipts, and the next starts with the payments that have been due longest.
  An archive that takes over 50 ms for each answer, eight at a time, is asked nothing more in that settlement.
- One settlement adds to a log at most 16 MiB of records, or four times what the β + 1 logs that grew most have each added. The next goes on from there.
  The same goes for the bodies that it stamps, with 256 KiB more for each second since the last settlement. A liar's loss notices can add 1 MB to each statement, and stay in `books/log/export.json`, which is read into memory.
- The work is linear in the log, whatever payers do. One pass of `audit` takes each account on one core.
- Liars can name any round. So beyond round 15, an audit counts at most 64 rounds of each validator, and a statement only rounds in which more than β validators stamped the bundle.
  A payment whose last round is left out is settled by its receipt.
