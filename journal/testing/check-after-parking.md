# The promise check after parking and edges

Eighteen of the black box's runs were made with the programs of `3f50a231`, four side by side on 32 cores, and the heavy ones at a quarter of their rates. They covered splits with lying validators and a lying archive,
closed networks, lying delivery nodes and gateways, orders, deadlines, f validators out, an outage with its rebound, and random faults.

No answer was wrong, and nothing was lost or stuck. 55 promises held, 18 were not checked, and three were broken by lateness:

| Run | Promise | What was late | Load average, and the recorder's own delay |
|---|---|---|---|
| `local/delivery` | D29 | Two credits, one of 1,242 ms, while a node was paused | 37; up to 75 ms |
| `local/sdk` | B6, D39 | One `pay`, of 1,060 ms, during a pause and beside a lying gateway | 47; up to 261 ms |

The first may be the design's doing: a bank now waits longer for a late delivery node before it turns to the archives. That has not been confirmed.

The same day, two recordings in CI lacked their background load's report, because the lab had panicked on a node whose CPU time went backwards. The black box kills nodes, and process ids
wrap at 32,768, so the lab most likely read another process. It now compares start times.

The next run of CI hung, because another network had taken a recording's ports between their check and the nodes' start. The black box now claims its ports as devnets do, and gives up on a host that never starts.
