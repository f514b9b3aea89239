# M11. One archive's false "contested" stranded a payment

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A lying archive called a payment contested during an outage. An hour later the wallet's floor passed it, and validators
refused both the payment and its cancel.

**Cause.** The floor passed contested ranges, and nothing proves that state.

**Fix.** The floor passes only points that are proved spent or released. "Contested" is only shown, and is taken back when an archive says
otherwise.

**Tests.** `the_floor_waits_an_hour_and_never_passes_live_money`. The SDK's floor never had the fault. `wallet/archive-strands-money` showed
the bug, and now passes.

**Cost.** The floor of an account with a payment that really is contested stays below it, so validators keep that account's later holes.
