# Features together

**The problem.** The black box tried one feature at a time, and passed code in which testers (models) then found 70 bugs.

| Option | Verdict |
|---|---|
| More clients in a `local` run | Not built. Its judge knows nothing of daily limits, give-ups or cut-offs, and each new check needs a spoiler. |
| **Five existing stories at once on one network** | Chosen. Each keeps its own verdict. Their kills and pauses of nodes give way to cuts, an upgrade and new keys. |

**What it found.** Seeds 1 to 11 held, from `5de9e3f4` to `52014893`, in about 90 s each. No new bug showed. On the way:

- A bank of `5de9e3f4` that started with a new key while cut off exited for good. Today's waits, so a node's key now changes only after its upgrade.
- Three times a command refused during a fault, and said why. The story now asks again.
- Only one give-up won in the first run, since paying is quicker. `several-tills-agree-with-the-money` gained 18 sales whose customers dawdle, and 9 to 21 now win.
- With later programs, seeds 1 to 3 held. But first seed 2 failed, since payments all but stopped for two minutes while the machine's load average rose past 700. Another network on other cores stalled at the same time.

**What it lacks.** Wallets and tills are the new ones throughout. It has no SDK, closed network or liar.
