# Plots

Ten of the bugs in `crates/sim/bugs.txt` survived thousands of random seeds. Each needs several rare things at once, such as a crooked bank that raises a floor between two rounds.
More seeds would not have helped, so `--plots` arranges one of six coincidences and leaves the rest to chance:

| Plot | What is arranged |
|---|---|
| Crooked bank | Payments with any floor and generation on a few points, with proposals in between |
| Clone | A device is copied while it has a run open |
| Far ahead | A payment far above the rest of its line, which too few have seen. On another line, a run goes on with a payment that knows less than its last, and the bank's floor arrives before that has ended. |
| Holes | A holder uses up its quota of holes, and its bank then revokes |
| Brink | A request is paid in its last moments |
| Seizure | A bank freezes a cheat and takes its money |

Some bugs break a promise only after further bad luck, like a no without a lasting reason that becomes a yes after a restart. For those the judge checks the rule itself (`judge/reasons.rs`), which is weaker evidence than lost money.

Of the model's 54 mutants, five are of the shared line that was not built. Of the other 49, all but `FreezeCountsNoes` are in the list.
The real bank sees no single votes, so that one can only answer a freeze when its revoking cancel has *died*. Planted so, it survived 400 seeds, and it is harmless.
The cancel is dated by a fresh receipt, lives an hour and is replaced after 5 s, and no holder can sign at its point. So it dies only of a newer generation, which has revoked the same allowances.

## Results

The list has 80 bugs, and 79 were caught. The slowest took until seed 549 (`holes-not-filled`) and 3,144 (`drop-votes-early`) of `--plots`.
`floor-on-one-run` was not: an earlier simulator caught it at seed 948 of `--wallets`, but this one did not in 400 seeds with plots and a few minutes' more hunting. It needs a payment that only a yes in round 1 can end, and no later payment of that account, since one would kill it as a rival.
The second half of *far ahead* now arranges that, and catches it at seed 8. It shares that plot's seeds so that the other five plots keep theirs. `no-sweep-after-a-late-receipt` is still caught there, at seed 110; the other 78 were not hunted again.

Then 100,000 fresh seeds ran, from 20,000,000: 78% plain, 6% with disks, 8% with wallets, 4% with a bank and 4% with plots. Seven failed, all by the simulator's own fault, and each passes since its fix.

- In two, its archive left a handed-in release out of a request's tally, so the request never expired. The real archive counts it.
- In five, the judge took a repeated order for a new one, and wanted a second revoking cancel.

After lots and parking, 100,200 fresh seeds ran on `2115763f`: 39,000 plain, 6,000 each with amendments, holes, rot and a stranger, 7,200 with disks, 15,000 with wallets, and 7,500 each with a bank and with plots.
Two failed, `--plots` 32900637 and `--wallets` 33700638, both by P4: round 0 confirmed none of a bill's payments.
