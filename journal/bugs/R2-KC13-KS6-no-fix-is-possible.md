# Two limits that no rule can remove

A reader of the journal (a model) listed both as bugs.

## With two archives, one that stays down fills the validators' disks (KC13)

A validator's disk is finite, so it must either stop or prune on one archive's word. That archive may lie or lose its disk, and then the only copy of confirmed payments is gone.
A validator cannot tell that case from the good one, and a fault may cost time but never data. So it stops, and says why, as `a_full_validator_blames_the_archives_only_while_they_hold_up_pruning` shows.
It goes on by itself once the second archive runs again, even on an empty disk. With three archives, one that is down holds up nothing.

So `network assemble` now refuses exactly two archives. An amendment may still leave two, and `network show` then warns. Refusing that would forbid removing a dead archive of three, which loses nothing, and growing from one archive to three.
Devnets and network files with two still open, since the rule is in the command and not in the format.

## Many networks can take all the places for unlisted clients (KS6)

A client with no listed key has no identity but its address. Whoever has as many separate networks as there are places looks just like that many honest readers, so any rule that shuts out the one shuts out the others.
More places only change the number, at about 4 MB each. Gateways and archives have places of their own, so payments through gateways and reading from archives do not need these.
