# After lost packets, a validator stayed out for up to 2 s

Status: fixed

**Found by.** [A tester of the core](../testing/core-on-real-lines.md).

**How it showed.** A validator's packets were lost for 1.7 to 3.6 s. Another was paused 0.1 s after its return, and a new payment took 1.0 to 2.0 s.

**Cause.** TCP doubles its wait after each loss, so the old connection stayed silent after the path was mended. A gateway dialled again only after 5 s, and the kernel repeats a lost attempt to connect only after a second.
A validator's link to its witness did the same.

**Fix.** When a link has had no answer for about half a second, its owner tries a bare connection to the same address, every 0.2 s until one gets through. If an attempt was lost, and the link is still silent 0.1 s
after the path is back, the link is replaced. The kernel of a slow or paused peer takes the first attempt, so that peer keeps its link. Every new link is dialled at the same pace.
A liar can have only its own link replaced, which it could always do by closing it.

**Tests.** `storage/mended-line-stays-silent`, also with `--both` and `--witness`. `crates/link/tests/stranded.rs` loses attempts at a listener whose queue is full, and so needs no `tc`.
Its first test fails if the link is never given up. The script's payments took 1.5 to 1.8 s before the fix, with and without `--witness`, and 0.08 to 0.26 s after it, in all three forms.
Three earlier runs gave no verdict, since the machine was too busy for their set-up.

**Cost.** A slow peer gets one bare connection for each silence. One that is out of reach gets five packets a second for each link, and each such link holds two more sockets at most.
A congested path that is silent for that long, and also loses the attempt, has its link replaced, and what was on its way is sent again.

**What remains.** A reader's links were left out, and [fixed later](N-reader-mended-line-delays-a-credit.md).
A path that is cut during a silence that began as a slow peer's also waits for TCP, or for 5 s.
