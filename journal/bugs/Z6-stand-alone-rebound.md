# Z6. Stand-alone wallets take seconds after an outage

Status: partly fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** When every payment is an HTTP request of its own, new ones took 4 to 11 s after an outage. At full size they never recovered.

**Cause.** There are two. The lab put a new payment that found all its sockets taken behind its own whole backlog, which no real wallet does. And there is a queue in front of the
gateway's door, in its HTTP server, where an attempt has no priority.

**Fix.** Only the load generator changed, so the better figures are a truer measurement and not a better system. In the lab, a new payment takes the first socket that comes free. The gateway is unchanged.
Letting only 512 backlog requests in at once was tried, in one run each
way on a quiet machine, and left out. The slowest new payment took 1,437 ms and not 1,615, but refusals doubled, later seconds were slower, and the backlog took 4 s longer to drain.

**Tests.** `lab: a_new_payment_that_finds_no_socket_does_not_queue_behind_the_backlog`. `reproductions/overload/stand-alone-rebound.py` shows the rest.

**Cost.** None.

**What remains.** On a quiet machine the script gave 1,480, 854 and 1,595 ms. In the runs above only the first two seconds after the return were late, with the gateways' cores nearly full, and every payment
was confirmed. The server would have to serve its requests in the order of their attempts, since a refusal over HTTP is not cheap. The run at full size has not been repeated.
