# Holding payments through an outage

**Partly superseded** by [checking a held payment](checks.md): a wallet no longer keeps from the archives for 30 s, and expired payments have their own window again.

**Problem.** New payments were late just after an outage, and [three rounds of patches failed](../bugs/R2-KT6-late-just-after-an-outage.md). Each made refusals cheaper or moved them. But a waiting wallet went on working:
a new connection to the next gateway and one to an archive every 4 s, and questions to every archive from its first second on. That work grows with the length of the outage, and it is handshakes, which no queue can put behind new payments.

## The design

1. **The gateway finds out once whether the outage is everyone's.** It reads the archives' `caught_up_to` twice, and compares no clocks. Before, each wallet had to, since `no_quorum` might mean a gateway that was [cut off](../bugs/R2-H1-cut-off-gateway-stops-payments.md). That word now means only "go elsewhere".
2. **A single payment is held** on its open request or link. It waits on a channel, with no timer, and is not at the relay. If the seats are full, the wallet is given a time, 500 a second for each gateway.
3. **The hedges are the second opinion.** If a gateway other than the holder asks for a long wait, and none says anything else, the payment is *excused*: one link, no archive, and no copy for 30 s. Later copies leave at four times the age of the last.
4. **The backlog drains through one window,** which widens only while its payments take at most 1.5 times the quickest, plus 8 ms. It times the gateway's threads with the rest. It replaces two windows that watched only those threads, and never closed below 64.

| One waiting wallet, ten minutes, no deadline near | Before, by the rule | After, in the tests |
|---|---|---|
| Copies to gateways | 154 | 7 |
| Copies to archives, or to every validator | 150 | 3 |
| Questions | To every archive, each 1 to 4 s | None |

The bound is not quite constant: copies grow with the logarithm of the wait. No wallet can stop asking for good, since the holder may lie. The deadline's rule adds up to ten copies near a payment's end.

## Options that lost

All were argued, and none was built.

| Option | Why not |
|---|---|
| No holding, and pauses that double | Every payment then needs one more handshake, and each step of the ladder brings back wallets at the full rate of the load, however long the step is. |
| Stop hedging after two gateways' word | It would halve the handshakes of an outage, which are still up to four for each payment. But two liars in a row could then cost a new payment its second. |
| A signed statement of the outage, so that one gateway's word is enough | The only way to one handshake. It needs a new format in two languages. |
| Hold in the relay's door | The simulator would see it. But a link cannot withdraw one payment, so a courier of many would leave a copy at every gateway. |
| Drain at a fixed share of the new payments' rate | It also protects what the gateway cannot time, such as tills. But an idle network would take four times the outage to drain. |

## Smaller changes, for an overload

Starved of cores, the first version drained its backlog in a second and then collapsed, to a third of the offered rate, with five connections to each archive for a payment. Three changes cut a wallet's part in that. None was measured alone.

- A payment is overdue, and so asks the archives, at 1 s only if a gateway has refused it for another reason than `busy`. Otherwise that waits for its first copy after 2.2 s.
- A Rust wallet gives an archive 3.2 s, and not 1 s, before it dials every validator.
- If its timer fires late, a Rust wallet waits twice as long again before it acts, since the answer may be there unread.

## The price

- A payment that was made in an outage, and whose holder hangs or lies, waits until 30 s, or half its lifetime. So does any payment if every gateway that it tries pretends an outage. That was 4.7 s.
- A payment that was final just as the outage began, and whose gateway died with the receipt, is found at 30 s, by its copy for an archive. One that was signed over 4 s before it is sent is never excused, so a wallet that resumes asks at 1 s.
- The simulator's gateways hold nothing, and its lone wallets keep the old pauses. So only tests in virtual time and real processes cover this.

## Measured

**The goal, a second at 80% of a quiet machine, was not measured.** These are single runs with real clients, on four cores that builds also used, at a load average of 90 to 180. The clients got about one core.
Two of six validators were away for 5 s, and one of four gateways died meanwhile. No run had a wrong answer.

| Outage | Payments a second | Slowest new payment for payer; till, ms | The backlog | Connections a payment: each gateway; each archive |
|---|---|---|---|---|
| Paused | 100 | 1,014; 1,258 | Gone in about a second | 0.40; 0.28 |
| Killed, and 769 ms until they voted | 100 | 972; 1,372 | The same | 0.41; 0.09 |
| Paused | 300, twice | **Collapsed** | Gone in one or two seconds, before the collapse | 0.7; 2.6 |

At 100 a second no payment was posted to an archive or looked up there often enough to show, at a threshold of one in fifty. The archives' connections include the set-up's and the tills'.
At 300, one run's median was already 222 ms before the fault. One run at 1,500 a second, on all the crowded cores, was cut off after 90 s with no report.

## What stays open

- **The window sees only as far as the validators.** Here the clients were the bottleneck, and it gave them the whole backlog in a second. Real phones have their own cores, but tills and delivery nodes could be hit in the same way.
  Try first a limit on the drain's rate that follows the rate of new payments.
- **Starvation still feeds itself.** Once it lasted a second, archives got 2.6 connections for a payment, mostly abandoned, and the goodput stayed at a third. A late payment [now asks less](late-payments.md).
- A stall of under 2.2 s is parked at the relay's door, and drains at that door's pace.
- KT7, KT15 and Z3 are untouched.

**A mistake that a fault script found.** The gateway first gave signs of life while it was still asking the archives. One that was cut off then kept a payment for 4.8 s, where it had kept it for 0.5. It now gives them only with a quorum, or once the outage is borne out.
