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
Both were the product's fault: [one](../bugs/N-relay-liars-hide-holes.md), [the other](../bugs/N-payer-signs-again-under-a-revoked-allowance.md).

## Two later failures, both the simulator's

**`--plots` 41001707 broke P4.** One of a shop's two tills made two pay-backs. Half a second later the other, which knew of neither, sent the same two and a bill at one instant, starting on the spent points.
All three died. It adopted the first till's pay-backs, signed the bill again, and had all three receipts after 214 ms. So P4 held, and only a round trip before every payment could have spared the three.

The judge allows two slow payments, and took it that a device has one in flight. Now the payments that a device sends at one instant count as one, but only those that cannot be confirmed and whose task it finished within a second, with a receipt of round 0.
Every other slow payment counts as before. With `holes-not-filled` planted and the payer's wait for its bank removed, this check failed 5 of 500 seeds with plots, and 32900637. Seed 33700638 no longer replays its bug: no device loses more than two payments there.

**`--keys` 228 left a scripted payer without its receipt.** Round 0 had five yeses, but one was a liar's, who denied it to gateways. The sixth validator's first yes came in round 1, which bars its yes in round 0, and round 1 stopped at four.
So only the archive had a receipt, of round 0, and the model took only later ones from it.

Real payers take an archive's receipt of any round. They ask as soon as a gateway says `overlaps`, or else after a second, and go on asking: `Tracker` in Rust, and `Courier` in the SDK. That is from reading them; no test arranges these very votes for a real payer.

The first mend let the model take it once any vote of a later round existed. A review found that too lenient, since liars invent rounds. It now needs an honest validator with a later yes and none in round 0.

After both changes 2,400 seeds passed: 1,000 plain, 600 with keys, 400 with plots, 300 with wallets and 100 with a bank.

The same review covered the SDK's test `hands its bank and the archives a release whose votes only a liar has`. Its votes and its gateway only moved into two helpers, so it is as strict.

## The last seeds

Each of two runs had 100,000 fresh seeds: 70,000 plain, 6,000 with wallets, 4,000 each with plots, keys and amendments, 3,000 each with a bank and with disks, and 2,000 each with holes, rot and a stranger.
In the first, from 41,000,000, two failed. One is above. In 42027556 a late reader skipped three seals that shared a time, and joined two gaps over a stamp, which was the product's fault. After both fixes, all of the second run passed, from 51,000,000.

All 83 planted bugs were caught, on builds from somewhat before that. `drop-votes-early` took until seed 3348 of `--plots`.

**That hunt met a real bug, which is open: `--plots` 2073 fails with nothing planted.** A dead payment's point is taken at two validators. Its cancel gets one honest yes, and by the trace the other two refuse it for too many holes, of which the simulator allows 34.
Two overlaps are more than a quorum can spare, so every gateway answers `overlaps` at once, and the payer never fills the holes. Its bill was still waiting after two minutes. Nothing false was said.
The likely fix is for the relay to name holes for a cancel even when it overlaps. It was not tried.
