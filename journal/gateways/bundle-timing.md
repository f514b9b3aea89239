# When a gateway cuts a bundle

Superseded in part by [One design for overload](../overload/overload.md): bundles are still cut adaptively, but with other numbers, and the fixed setting is gone.

## The problem

A bundle has a fixed cost whatever is in it: 150 writes and 150 reads for the gateway, a signature for each validator,
120 signature checks for the gateway and again for each wallet, and 150 stamps for every reader. Waiting for more
payments spreads that cost, and is paid for directly in latency. Gateways carry anything from 20 to 60,000 payments a
second, and the same one does both in a day.

## Options

Measured in virtual time on the real dispatcher, with random arrivals, a quorum at a round trip of 80 ms, and 1 ms for
checks. Each cell is p99 in ms, and bundles a second.

| Payments a second | Every 5 ms | Every 10 ms | Every 25 ms | **Adaptive** |
|---|---|---|---|---|
| 20 | 86, 18 | 91, 18 | 106, 15 | **84, 19** |
| 800 (150 gateways at the peak) | 86, 195 | 91, 100 | 106, 40 | **106, 40** |
| 7,500 (16 gateways) | 86, 200 | 91, 100 | 126, 40 | **88, 155** |
| 60,000 | 86, 201 | 90, 202 | 90, 127 | **85, 251** |

Adaptive then cut at 48 payments if 4 ms had passed, and at 512 at once. Smaller bundles come out of a budget of one in
25 ms, of which a quiet gateway saves up three.

[Many small gateways](small-gateways.md) changed those numbers; the figures here are from before.

## Why adaptive

No fixed interval is right twice. At 5 or 10 ms, 150 small gateways make readers take 4.4 or 2.25 million stamps a
second, against 0.9 million. At 25 ms a large gateway adds 20 ms for nothing. For one known load a fixed interval is as
good: at 7,500 a second, 10 ms is 3 ms slower and a third cheaper. So it stays as a setting (`relay.pacing = "fixed"`),
which also repeats this comparison on real machines. `cargo run --release --example fan_out` does so with real links.

Payments are checked when the bundle is cut, and not as they arrive. By the published figures for the signature
library, 48 at once cost about 14 µs each, where one at a time would cost several times that.

## On real processes

Six validators on an otherwise idle 32-core Zen 3 with no IFMA, over loopback, at `151346b`; one run of 6 to 10 s each. There were
two gateways, and three at 50,000 a second. Each cell is p50 / p99 in ms, then a validator's and a reader's CPU in µs a payment.

| Bundles | Least time between seals | 20 a second | 5,000 | 50,000 |
|---|---|---|---|---|
| Adaptive | 2 ms | 3.6 / 7.8; 1,068; 1,821 | 15 / 34; 75; 33 | 43 / 82; 51; 8.2 |
| **Adaptive** | **5 ms** | 3.6 / 9.8; 1,042; 1,768 | 17 / 35; 76; 34 | 44 / 83; 52; 8.0 |
| Adaptive | 10 ms | 3.7 / 15; 1,069; 1,783 | 23 / 40; 68; 30 | 36 / 56; 49; 7.5 |
| Adaptive | 20 ms | 4.1 / 25; 1,108; 1,911 | 31 / 50; 68; 26 | 46 / 70; 48; 6.7 |
| Every 10 ms | 5 ms | 9.0 / 15; 950; 1,570 | 17 / 27; 74; 34 | 42 / 65; 49; 8.0 |

The host was short of CPU during the last column, so its latencies do not rank the settings. That machine cannot carry 120,000 a
second: at `ffef5c0`, seals every 2, 10 and 20 ms all gave a p99 of 17 s, 59 to 60 µs and 10 to 12 µs. The same three gave a p99 of
8.5, 15 and 25 ms at 20 a second, and of 37, 43 and 108 ms at 5,000.

Adaptive bundles win the trickle by 5 ms, and **lose 8 ms of p99 at 5,000 a second** for the same CPU: at 2,500 a gateway, 48
payments take 19 ms to gather. Six validators do not show what small bundles cost 150, which is the reason to wait. Sealing every
2 ms gains 1 or 2 ms, and every 20 ms costs 15 ms to save a tenth of a validator's CPU and up to a quarter of a reader's. The
defaults stay.

## Wrong guesses

The first rule was "at once after 25 ms of silence". But at 20 payments a second, two in five come within 25 ms of the
one before, and the trickle's p99 was 106 ms. Saving up cuts made it 84.

Then every cut was charged to that budget. A busy gateway never had any saved, so whenever its stream paused the last
few payments waited 25 ms: 105 ms at worst, against 89 now that only small bundles are charged.

## Longer bundles when the machine is full

With 150 validators on one machine, half of their CPU goes on checking batches of about 60 payments. So a relay that sees a queue might gather for longer. It was tried as a setting first, at `4690bb8`,
with 3,000 payments a second on the Zen 3, which is then over 80% busy. Three runs each:

| | p99, ms | Validator, µs a payment |
|---|---|---|
| As it is | 1,655, 758, 569 | 60, 54, 53 |
| Up to 50 ms | 647, 446, 430 | 54, 53, 53 |
| Up to 90 ms | 379, 457, 430 | 51, 51, 51 |
| All gateways cut together, every 25 ms | 569, 553, 485 | 54, 53, 53 |
| Every 50 ms | 549, 541, 514 | 53, 52, 52 |
| Every 90 ms | 528, 506, 614 | 52, 52, 53 |

It saves a twentieth of the CPU. On separate machines a queue is more often a stall, to which it would only add, so no rule was built.
