# A gateway's memory grew for many minutes under a steady load

- **Found by:** the release check, in `heavy/memory`.
- **How it showed:** on that run's network at 1,500 payments a second, two gateways grew from 17 and 14 MiB to 137 and 96 in 28 minutes, and had not stopped.
- **Cause:** the relay's shelf keeps each bundle that it has fetched, as for a double spend, and dropped one only when it held 131,072 payments. So the memory had a bound, but a far one.
- **Fix:** a new bundle also drops those that are over 30 s old, which is the longest that a wallet pauses. In a run of 12 minutes, both gateways ended at 26 or 27 MiB. They had had 82 and 68 by then.
- **Test:** `a_steady_trickle_does_not_fill_the_shelf`. `heavy/memory` itself, at 8,000 a second, was not run again.
- **Cost:** a backlog that takes over 30 s to drain may fetch a bundle again.
