# Returns that waited at the limit held up withdrawals

- **Found by:** a tester of the bank (a model).
- **How it showed:** four returns were repeated while the bank was at its limit on outflow. A withdrawal from that account got only 503 for 25 s.
- **Cause:** a run has only the kind of its oldest errand, and made way only once all its errands had timed out.
- **Fix:** once a withdrawal has waited 2 s, a run of returns makes way, and none is signed until the withdrawal has ended. A gateway's word that the return is barred would be sooner, but may be a lie.
- **Test:** `returns_that_wait_at_the_limit_hold_up_no_withdrawal`.
- **Cost:** one cancel for each run that makes way.
