# One retry rule with a bound

**Problem.** Four seconds at twice the capacity left the network late for as long as any load went on, and a payment cost 11 to 17 connections. Two rounds had patched the courier, whose `Flight` had grown to 20 fields,
and the rule stood three times: in the courier, in the SDK and in the lab. Nothing in it bounded a payment's work.

## The design

An [`Errand`](../../crates/courier/src/errand.rs) is the whole rule for one payment or one run, with two stages, *hurrying* and *waiting*. [The protocol](../../docs/protocol.md#the-retry-rule) states it.
The SDK has the same machine, and the lab's stand-alone wallets use the Rust one. A wallet's courier is now a `Caller`, which only shares links among errands. The `Dispatcher` is left to servers, and has lost the lease, the dialler and all that asked whether a payment was alone.
It rests on [the gate](the-gate.md), which makes an overloaded gateway say so.

| Where it differs from the review's design | Why |
|---|---|
| Notices stay | They are one method of the new machine, and keep an outage at one connection. Without them every waiting payment would reach an archive at its third move. What broke them was a bug in the archive. |
| Only a *long* `busy` ends the hedges | A gateway refuses a hedge as needless whenever it has been slow in the last 300 ms. Ending on that would make one hung gateway and a little noise cost 2 s. |
| A failure that is no shortage brings the next move within 4 s | With pure doubling, a phone that had been offline for an hour would wait another. A browser cannot tell a refusal at the gate from a dead port, so it takes the long waits. |
| Going straight to the validators stays automatic | It is promised. But it never happens once any server has said why the payment waits. |
| A move keeps the old link until the new one is up | Otherwise a refusal at the gate would cost a held payment its seat. The SDK cannot see that, and ends its request at the move. |

## Measured in virtual time

[A model](../../crates/courier/tests/dispatcher/crowd.rs) runs the product's errands and the gate's queue. Four gateways have one processor each, on which refusals run too. A handshake is 57% of a payment's cost, and a refusal 7.5%.
The load is half the capacity before and after the rush. It is not the simulator: a gateway is only its costs, and the old courier was never run in it.

| The rush | Confirmed in it, of the capacity | New payments over 1 s, from a second after it | Calls to gateways for a payment | Handshakes | Calls to archives |
|---|---|---|---|---|---|
| 20 s at 100% | 99% | None | 1.0 | 1.0 | 0 |
| 4 s at 200% | 75% | None | 1.9 | 1.0 | 0.1 |
| 20 s at 200% | 60% | None | 3.5 | 1.0 | 0.5 |
| 20 s at 300% | 26% | None | 4.9 | 1.0 | 1.0 |
| 4 s at 200%, with no gate (and a refusal at 6.5%) | 61% | 60% | 3.3 | 1.0 | 2.7 |

Every payment ended, and none asked a question. **The aims of 80% at twice the capacity, 70% at three times and three calls are missed** where refusals share the processor, and a test that is expected to fail says so.
A gate that has a core to itself should leave nearly all, which the model does not show.

**The cost of a refusal decides everything.** With 10%, twice the capacity left 42% and three times left 9%. That finding rewrote the gate.

## Measured with real processes

Four gateways shared one core, and were stopped for most of every 10 ms, so that six cores of real clients could overload them. The load was 250 a second, with a rush from the fourth second to the eighth.
**Other work kept the machine at a load of 100 to 350,** and the phones themselves began seconds late. So these show a direction at most, and every run is here.

| Build | Rush | Gateways' time | Under 1 s again, after the rush | Connections for a payment | |
|---|---|---|---|---|---|
| Before | 1,000 | 20% | Not in 14 s | 3.7 | |
| The rule, with the first gate | 1,000 | 20% | After 3 s | 2.7 | |
| Before | 1,200 | 15% | Not in 14 s | 8.8 | 5% were unconfirmed. |
| The rule, with the present gate | 1,200 | 15% | After 7 s | 2.1 | |
| The same, with the machine at its busiest | 1,200 | 15% | **Not in 14 s** | 7.0 | All were confirmed. Payments took 1 s before the rush, and the phones were up to 53 s late. |

The last row may be the machine's doing, or a collapse that is left. A gate's thread that is starved with the rest is silent, and wallets then hedge as for a hang.

`stories/a-gateway-lies-about-outages` passed once. An earlier run shared its cores with the overloads above, and had four payments late by 1 to 7 s.

## Wrong turns

- **Calling an archive at once when all link ports refuse.** A phone behind a firewall would then have paid through an archive, where HTTP to a gateway was about to work. Five end-to-end tests showed the change. Rust now waits for the first hedge.
- **Moving to the next gateway in turn.** With two gateways, that was the liar that held the payment. A move now skips the holder.
- **Asking nothing when no gateway helps.** An open wallet then went on posting to a gateway that had been removed. It now asks for amendments when a second payment needs an archive, at most every 30 s.
- **Believing a sign of life after its link had ended.** That kept a payment from the archives for 2 s, though no gateway had it.
- **Counting dead gateways among the four.** A wallet with a list of its own and no archives then lost its second to one dead gateway and three bad ones.

## The price

- After two gateways have said that they are overloaded, an archive's turn comes within 21 s, where it came at 2.2 s. With one or two gateways it is as before.
- A backlog comes back at its own times, and ignores `retry_after_ms`. So a payment can wait about as long again after there is room. A run, or a payment that gateways answer `no_quorum`, [waits 4 s or an eighth of its age](../bugs/R3-payments-slept-long-after-an-outage.md). That was 4 s at any age.
- With every gateway and archive hung, a Rust wallet goes straight to the validators within 9 s, where it took 3.
- A Rust wallet no longer leaves a gateway that takes its link and says nothing after 200 ms, but at the first hedge. Its runs no longer have a window, and no longer race gateways.

## What to do next

1. **Measure on a quiet machine,** with `tallyline-lab run --real-clients --confine gateway`, and then with each other role. Only gateways were tried. The lab's phones still share one address, and so one lane at the gate.
2. **Fewer calls in a long overload.** Each refused payment makes two calls at once and about three more. The first move is the dearest, and is there only for the promise that two liars cost 2.2 s. Doubling the wait after a refused move would gain about five points, by arithmetic.
3. **The SDK's returning calls are not marked** at the gate, since `fetch` cannot choose an ALPN name. New SDK payments therefore compete with their backlog. It needs a second port or host name.
4. **Tills, passes and allowances keep their own retries.** A quick failure at a bank is still asked again about 27 times in 4 s (`crates/payer/src/question.rs`), and a late till still asks the archives. An SDK run is still looked up after 500 ms.
5. **The backlog's pace** still learns from what was offered (`crates/gateway/src/parking/pace.rs`), and gateways still book times to come back that wallets no longer keep.
6. **Put the model's phones into the simulator,** with the gateway's holding, so that outages and slow validators are counted too.
