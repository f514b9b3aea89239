# Z6. Stand-alone wallets take seconds after an outage

Status: partly fixed. Its script missed the second again in [the check before the release](../testing/release-check.md#findings).

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** When every payment is an HTTP request of its own, new ones took 4 to 11 s after an outage. At full size they never recovered.

**Cause.** There are two. The lab put a new payment that found all its sockets taken behind its own whole backlog, which no real wallet does. And there is a queue in front of the
gateway's door, in its HTTP server, where an attempt has no priority.

**Fix.** Only the load generator changed, so the better figures are a truer measurement and not a better system. In the lab, a new payment takes the first socket that comes free. The gateway is unchanged.
Letting only 512 backlog requests in at once was tried, in one run each
way on a quiet machine, and left out. The slowest new payment took 1,437 ms and not 1,615, but refusals doubled, later seconds were slower, and the backlog took 4 s longer to drain.

**Tests.** `lab: a_new_payment_that_finds_no_socket_does_not_queue_behind_the_backlog`. `bench/overload/stand-alone-rebound.py` shows the rest.

**Cost.** None.

**Later.** The script gave 1,480, 854 and 1,595 ms on a quiet machine. Then its fault was run at 6,000 a second on ten cores without IFMA, with the last fixes of
[Z2](Z2-new-payments-after-an-outage.md) switched on in turn. The control was not run. The table has the slowest new payment in ms.

| | Slowest | Late seconds |
|---|---|---|
| Before, with tracing | 1,503, 1,588 | 3, 2 |
| The same, with 12,000 sockets for the lab's new payments and not 6,000 | 1,970, 1,766 | 5, 4 |
| Without smaller batches or a window that starts again | 1,764, 1,625 | 3, 3 |
| With smaller batches | 1,293, 1,174, 1,099 | 1, 1, 1 |
| With both | 1,084, 855, 1,038 | 1, 0, 1 |

**What remains.** The first second after the return still misses, by under a tenth. In the traces, made before those fixes, the slowest payments had waited 270 to 410 ms for one of the lab's sockets, found their
gateway dead, and waited 170 to 240 ms for another. But more sockets only moved the queue into the gateways, whose cores were full: a request then took up to 680 ms to reach the door. Those cores are 78 to 95% busy even during
the outage, with refusals. The server would have to serve its requests in the order of their attempts, since a refusal over HTTP is not cheap. The run at full size has not been repeated.

In [the last check](../testing/check-after-the-last-fixes.md), the script took 977, 1,170 and 1,772 ms, so it misses by more than is said above.

With [parking](../overload/parking.md) it took 1,185 ms in one run on quiet cores, with the gateways' cores full and nothing refused. A gateway's window does not see the queue in its HTTP server, so it admits
the backlog as fast as the validators take it. Refusing copies while that server's tasks wait over 20 ms was tried in one run, and was worse: a new payment was left with no receipt.

**The last fix.** The relay saw answers in 20 ms while requests waited 600 ms for the HTTP threads. The backlog now has a window in front of the relay, which narrows while a task waits over 50 ms for those threads, and
hedges are refused while it waits over 100. With that alone the script took 8.9 s: requests were held for longer, and old payments kept their places in the lab's queue for new payments' sockets. With the lab mended too, it took 754, 628 and 850 ms,
where it had taken 1,274 just before. The lab's fix was not run alone. The test is `gateway: while_the_threads_are_behind_hedges_are_refused_and_the_backlog_narrows`. [Full size](../overload/noisy-paths.md#stand-alone-wallets-at-full-size) has other causes.
