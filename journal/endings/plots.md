# Plots

Ten of the bugs in `crates/sim/bugs.txt` survived thousands of random seeds. Each needs several rare things at once, such as a crooked bank that raises a floor between two rounds.
More seeds would not have helped, so `--plots` arranges one of six coincidences and leaves the rest to chance:

| Plot | What is arranged |
|---|---|
| Crooked bank | Payments with any floor and generation on a few points, with proposals in between |
| Clone | A device is copied while it has a run open |
| Far ahead | A payment far above the rest of its line, which too few have seen |
| Holes | A holder uses up its quota of holes, and its bank then revokes |
| Brink | A request is paid in its last moments |
| Seizure | A bank freezes a cheat and takes its money |

Some bugs break a promise only after further bad luck, like a no without a lasting reason that becomes a yes after a restart. For those the judge checks the rule itself (`judge/reasons.rs`), which is weaker evidence than lost money.

Of the model's 54 mutants, five are of the shared line that was not built. Of the other 49, all but `FreezeCountsNoes` are in the list.
The real bank sees no single votes, so that one can only answer a freeze when its revoking cancel has *died*. Planted so, it survived 400 seeds, and it is harmless.
The cancel is dated by a fresh receipt, lives an hour and is replaced after 5 s, and no holder can sign at its point. So it dies only of a newer generation, which has revoked the same allowances.
