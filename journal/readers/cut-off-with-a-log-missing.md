# A cut-off while one log is missing

**The problem.** `settle --until` promises the same payments whenever it is run. Say a payment has four of its five votes before the cut-off, and the sixth log ends earlier in every source.
That validator may be dead, or may be voting behind a partition. A tester (a model) saw two clerks differ by 1 to 144 payments in 3 of 4 runs with faults.

No rule can give both an answer now and the same answer later. If the statement stayed the same whichever one log was missing, then changing the logs one at a time would show that it depends on none.

| Option | What is wrong with it |
|---|---|
| Settle, and warn | Two banks still get different figures, and both exit with 0. |
| Wait for every log | One dead validator stops every cut-off, even on an idle network. |
| Refuse only when a payment hangs on a missing log | On a busy network that is most cut-offs while a validator is away. |

**The choice** is the last. Archives are first asked about each such payment, and a death or a timely receipt decides it.
The refusal writes the cut that it would have used. Banks that cannot wait agree on that file and give it with `--cut`, so no validator can stop settlement, and no option lets two banks differ unawares.
A plain `settle` makes no promise about time, and never refuses for this.

Two clerks' hashes can still differ where one has more heartbeats of a missing log. Their payments and positions do not. ([That has been fixed.](cut-offs-by-the-logs.md))
