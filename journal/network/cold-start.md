# The slow first second

**Problem.** Every run on separate machines began with one slow second: a p99 of 240 ms with 16 gateways, and 360 to 580 ms with four. A real
network meets that whenever links are new, as after a gateway or a whole site restarts at the peak.

**Guesses.** Page faults in fresh processes, and the relay's caution with a client that it does not know yet. Both were wrong. The delay grew with
the rate of *one gateway*, and one machine never showed it, which points at a window. A gateway with 30,000 payments a second must keep
550 kB in flight to a validator 80 ms away, and Linux starts a receiver at 128 kB.

**Measured** with 11 validators, four gateways and 120,000 a second from cold:

| Kernel's starting buffers | First second's p99, ms |
|---|---|
| The defaults | 362 to 578, in 13 runs |
| Send 4 MiB | 362, 391 |
| Send and receive 4 MiB | 113, 112 |
| **Receive 4 MiB** | 124 |

**Options.** Setting `SO_RCVBUF` in the program turns off the kernel's own tuning, and is silently capped at `rmem_max`, which on many systems is 208 kB: on
those it would make the window too small for ever. Sending padding on each new link would cost a gateway 150 times a megabyte or two at each start, just when it is
needed. Neither was built. The setting is one line, [deploy/sysctl](../../deploy/sysctl/60-tallyline.conf), and forgetting it costs only that second.
