# `--take-over` called a partial or damaged copy whole

**Found by** two testers (models), one of the core and one who followed up leads.

**How it showed.** A copy had the halted log, but the drafts and amendments of an earlier copy. `--take-over` said "The folder is whole", and the seat then signed a rival of a draft that it had signed. It said the same of a copy in which ten entries' bundles were damaged.

**Cause.** The bequest described only the log's seals, so the check could look at nothing else.

**Fix.** One function takes an inventory of a folder: its drafts, its amendments' versions, and the entries that do not read back. The holder puts its inventory in the bequest, the newcomer takes one of the copy, and the copy must have no less.
Reading the code showed the same mistake a step earlier. The holder signed its log without reading it through, so damage that its witness could have mended was handed over, and the witness then destroyed. It now mends the whole log first.

A list of the files' hashes would have been shorter. But opening a log may change its files, so a second `--take-over` of one copy would have failed.

**Cost.** The holder reads its whole log twice before it halts, and the newcomer once, while the seat is empty. That was not timed on a log of the peak's size. A bequest of an earlier release has no inventory, and is checked as that release did. I first read it as "nothing was damaged", and a tester (a model) showed that a faithful copy of a damaged log was then refused for good.

**Test.** The story `a-seat-passes-from-a-holder-that-hears-nothing` offers both copies, and damages the holder's own log before it leaves.
