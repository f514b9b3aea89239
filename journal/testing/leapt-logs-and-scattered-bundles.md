# A log that leapt forward, scattered bundles, and a validator that is gone

Run on `eb5d2bd8`, with release programs as separate processes and six validators, on a very busy machine. The targets were the rule for skipping a record whose bundle is lost, and the horizon of a bank's exceptions.

## Found

**A log whose clocks once leapt forward counts as level before it has been read** (B2, B19, D14 and D21, `storage/leapt-log-is-level-too-early`). An archive takes a log for level once its time is 30 s past the start, and
any record made after the leap is. In each case a validator and its witness leapt an hour and were corrected. Each showed in two runs of two, and not without the leap.

- An archive came back on a backup while that validator and the other archive were down. For all 10 s that it was watched, a bank's exceptions lacked a death and the dead payment was unknown, with no `horizon`.
- An only archive came back on a backup while that validator was down. It called a confirmed sale pending for under a second. If another validator had voted for a rival, it did so for all 10 s.
- An only archive refilled from nothing with every validator up, and called confirmed sales pending for 0.1 s. That needed a log of some 5,000 records, and by reading it lasts longer with a longer one.

## Held

Each of these was run once.

- `storage/skip-among-scattered-bundles` rots eleven bundles, of which three are lost for good, and the others are each at one validator. Those validators and the archive were killed and paused under load.
  A refill and a salvage each ended with all 19 sales that somebody still had.
- When the only validator with a bundle had it rotten on its own disk, the refill still got it. When it was rotten at the witness too, the refill skipped it, turned ready and showed a horizon.
- `money/randomised` ran for 70 s with a crowd added, one validator killed for good, and one archive emptied. It has a lying archive, lost disks at banks, and wallets and tills in Rust and on the SDK. The money added up after 2,653 payments and 145 requests.
- With a validator down, a bank showed no horizon after an archive's restart, and one after its own. That ended 0.4 s after the validator was ready again.

## Leads, by reading

- No lying validator was run against the search for a bundle. That search seems to share the follower's thread, so a liar that floods its link may slow the other logs until it is named as gone.
- A refill may begin that search again for each lost bundle that it comes to. Hundreds of them, with an hour of retained logs, were not tried.
- The same rule for a level log would believe a liar that signs one time in the future.
