# Reading a wallet's history could stop it for good

Status: fixed

**Found by.** Reading, while making the day's report quicker.

**How it showed.** A wallet that signed over 64 bills at once while its history was read, as `wallet serve` does for a report, could hang. Nothing was lost.

**Cause.** The history's look-ups ran on rayon's threads, and each took the wallet's lock. Signing holds that lock while it waits for those threads.

**Fix.** Rayon's threads now only read the log. The lock is taken by the caller's own thread.

**Tests.** `wallet: reading_the_history_from_many_threads_never_stops_a_run_from_being_signed`, which hung before.

**Cost.** None.
