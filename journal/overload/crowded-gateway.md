# A gateway with more than it can send

Superseded by [One design for overload](overload.md): a wallet now leaves a gateway only on a refusal, silence or its deadline. [A smaller rule](#a-window-for-each-route) was tried later, and removed too.

## The problem

One gateway was given 2.8 times the others' share. p99 was 324 ms, with 47,179 hedges in 12 s. Its process used only 1.4 cores,
and its bundles waited 167 ms for answers on average: the queue was in its link, which had to carry 600 MB/s. Couriers left it
only once payments were overdue, and all came back at its first prompt receipt.

## Options

- **The gateway says `Busy` early.** Not built. From inside, a full link looks like slow validators, and if all gateways refused
  at once the payments would only go round.
- **The courier moves a share of new payments when receipts slow down, to a route that is quicker.** Kept. Nothing is sent twice.

A route is crowded when its receipts take 20 ms longer than they can, beyond the time between its batches. The share grows by a
sixteenth in 40 ms while another route is a fifth quicker, and shrinks sixteen times more slowly. A route of which nothing is known
gets only a sixteenth, so slow validators do not move traffic about: 94% stayed put when all were slowed by 100 ms.

## Figures

The real courier in virtual time, for 12 s, with a round trip of 100 ms (`wallet/tests/crowding.rs`). Cells are p99 in ms, and hedges.
**It was not run against a real full link.**

| The gateway is offered | Of the courier's payments | Before | After |
|---|---|---|---|
| 0.9 of what it can send | a sixth | 115; 0 | 115; 0 |
| 1.2 times | a sixth | 284; 2,304 | 144; 0 |
| 2 times | a sixth | 353; 3,228 | 155; 199 |
| 4 times | a sixth | 353; 2,371 | 170; 542 |
| 1.2 times | all | 314; 4,968 | 202; 0 |
| 2 times | all | 357; 7,075 | 353; 834 |

In the last row the courier must first try another route, and meanwhile the queue grows past the hedge delay. The crowded
gateway ends up with about two thirds of what it could send. Stand-alone wallets see too few receipts for any of this.

## A wrong guess

That any rise in the time for a receipt is a queue. A small gateway makes payments wait up to 75 ms for their bundle, which is
why the time between batches is allowed for.

## A window for each route

With no rule at all, a crowded gateway's queue grows until its own window sheds, at 350 ms. Two simulated tests then missed their limits. Fewer bundles cannot help, since it is bytes that are short.

In `4929730` a courier holds a route that is over 30 ms slower than the next to what it delivers in that one's time, and sends the rest by the next. It is one window, with no shares, rates of growth or probing.
Cells are p99 in ms, simulated from one seed.

| The gateway is offered | Of all payments | No rule | Window | Limit |
|---|---|---|---|---|
| 1.2 times what it can send | a sixth | 450 | 153 | 160 |
| 1.2 times | all | 485 | 148 | 220 |
| 4 times | a sixth | 695 | 108 | 200 |

- With a margin of 24 ms, over half of the payments left a gateway that could have sent five in six.
- A limit that ended a second after the last slow receipt let the queue come back, and p99 was 251. It now lasts while it binds.
- A next route that takes payments and delivers nothing must not look quick, so its delay is at least the time since its last receipt.

**The price** is that noise moves some payments too, and the courier then checks two gateways' votes. With 30 simulated validators and a nearly final rule, p99 was 199 against 197 with no fault, 332 against 320
with a fifth frozen, and 258 against 266 with 150 gateways. **It has not been run against a real full link.** A stand-alone wallet sees too few receipts for any of this.

**It was removed again.** It learns from thousands of payments in flight, so it would have improved the lab's figures and no phone's, and it is the kind of second controller that the overload design exists to be rid of.
Its two tests keep their limits, and are ignored as misses. The scenarios still run against one second.
