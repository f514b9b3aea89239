# A gateway under overload, and stragglers

Superseded in part by [One design for overload](overload.md), as to shedding and stragglers. What it says of forgers stands.

## The problem

Load is open loop, and wallets retry. A gateway that takes everything builds a queue at the validators, every payment
outlives the wallet's hedge timer, and the copies lengthen the queue. But a fixed limit on what is in flight has to be
large enough for a burst at one big gateway, and is then far too large for sixteen gateways together.

## Options

Measured in virtual time on the real dispatcher: validators that can do 5,000 payments a second are offered 10,000,
for seconds 4 to 8. All four confirmed 5,000 a second.

| Limit | p99 of what is confirmed |
|---|---|
| Only the bound on memory | 4,026 ms, and growing |
| **Once a bundle is 500 ms late, what finished in the last 500 ms, plus 512** | 827 ms |
| The same at 400 ms | 721 ms |
| The same at 300 ms | 590 ms |

The limit follows from Little's law and needs no knowledge of the validators' speed. It is off until something is
late, so a burst after silence is not held back. Its weakness is a network whose bare round trip is above the target:
throughput then falls although nobody is busy. That is why the target is the largest that keeps payments under a
second, and not the 300 ms that looks best here.

The limit holds payments back in the gateway's lanes, one for each client, and whatever has waited there for 150 ms is
told `Busy`. So there is one rule for shedding, whether the bottleneck is the validators or the gateway's own cores,
and a client that asks for less than its share is not shed at all.

A stall of up to 2 s no longer counts as lateness: see [recovering from a stall](recovering-from-a-stall.md).
When validators say `Busy`, the limit is tighter: see [rationing](rationing.md).

## Stragglers

Bytes in a socket cannot be recalled. So a validator that is 400 ms behind the quorum is sent nothing but one bundle a
second until it catches up, and then only the bundles that are still unfinished, newest first. In the test, a validator
frozen for 5 s wakes to under 0.8 s of traffic.

## Forgers

A forgery costs about seven times what a valid payment does, and slows the batch that it is in. A client earns its share
of a batch with valid payments. One that forges more than 1 in 64 is served in separate, small batches, by one worker,
which rests 200 µs for each forgery. It is not cut off, because a link or an address may carry honest payers too. Honest
wallets that share an address with a flood of forgeries do share its slow lane.

## What failed

- A straggler was at first any validator with a bundle unanswered for 600 ms. Under overload that is all of them, and
  "newest first" then starved the oldest bundles for over a second. Lag is now judged against the quorum.
- The limit was at first lifted as soon as nothing was late, did not count bundles that were being packed, and was spent
  512 payments at a time. Cuts then came so far apart that a modest client was shed beside the flood.
- The pause after a validator's `Busy` was at first skipped if it came just after the last pause, which a near
  validator's always does.

## On real sockets

These runs shared a 32-core machine whose load average was over 100, so their latencies mostly measure its scheduler.

One relay to 150 stand-in validators (`fan_out`) at 7,500 payments a second used 1.06 to 1.26 cores, half of it in the
kernel, with p99 from 108 to 485 ms over a floor of 80. At 60,000 a second, one run with 29 frozen confirmed everything
on 1.95 cores, at p99 399 ms; two with none frozen were starved of cores and shed 12% and 38%.

With four of six real validators paused for 3 s at 5,000 a second, gateways all but stopped sending after half a second,
and payments due in the first second after the return had p99 303 and 422 ms in two runs. With 11 validators at 20,000
a second the backlog had not cleared 5 s after the return, in three runs; but a run with no fault was then
over a second behind too.
