# Notices of an outage

**Problem.** With real clients, an outage of 5 s at 3,600 payments a second [left 59% of them unconfirmed](../measurements/real-clients-second.md). [Holding](holding.md) had kept a waiting wallet on one link.
But no gateway's word could be believed, so the wallet still made four handshakes in its first second, and [one with an archive every 4 s](checks.md).

## Who made the requests

A starved run of the old build, at 200 a second, collapsed too. Each archive got 2.7 connections a payment. **We had blamed the payers, and they were the smaller part.**

| Requests to one archive, for each payment | |
|---|---|
| Tills' searches | 1.10 |
| Payers' copies, look-ups and questions about receipts | 0.13, 0.04 and 0.10 |
| Tills' questions about expiries | 0.10 |

A till asked every archive about each payment whose votes were over 2 s old. By reading, three things fed that and the payers' part:

- A gateway with no quorum passed up to 768 payments on to the validators that were left. All came back at once at the return, with old dates, and outside the backlog's window.
- A gateway compared two readings of the archives, the first from the moment of the loss. An archive that was still taking the last records made it call itself cut off for a second.
- A check that met a sound archive after the outage was paid there, past the gateways' pace, and was then handed in to every archive.

The clients' CPU was not profiled. It fell with their requests, from 19.9 ms a payment to 3.1, but other work made the clients cheaper in the same hours.

## The design

1. **The archives sign that they hear no quorum,** and the holder shows a majority's word to its wallets. A notice counts only for a payment that is older than it, so a liar cannot use an old one against a new payment.
2. **One lease replaces the excuse and the checks.** Every wait is as long as the payment has waited already. A notice starts it anew, and the holder renews that on the open connection. A second gateway's `busy` ends the hedges.
3. **A merely late payment looks nothing up.** Its checks bring the proof. That also spares it the handing in, so [the patch for that](late-payments.patch) stays unapplied.
4. **With no quorum, a lone payment is held at once,** and never reaches a validator.
5. **The newest go first.** Each payment's wait is then in proportion to the part of the outage that it met, and so is its lease.
6. **The drain keeps to a pace:** a quarter more than the gateway's busiest second, less the present rate.
7. **A Rust wallet whose timer fires late waits eight times as long again,** for up to 4 s. That was twice, for up to 1 s.
8. A Rust till does not search for an expired request's payments while it waits for the validators, and its questions last longer.

| One wallet, through ten minutes of outage, in virtual time | Before | With notices | Without |
|---|---|---|---|
| Connections to gateways | 7 | 4 | 8 |
| Copies for archives | 153 | 0 | 7 |

## Measured

All runs had 32 cores of an EPYC, six validators and four gateways. Two validators were away from the third second to the eighth, and a gateway died at the fourth. Killed validators voted 0.7 s after they were started, so the
lab's *new* payments, from the eighth second on, include some that met no quorum. Times are in ms, for the payer. Every run is here.

| Build | Rate, fault | Slowest from second 8 | From second 9 | An archive's connections a payment | |
|---|---|---|---|---|---|
| Before | 3,600, kill | Collapsed | | 3.52 | |
| 1 to 5 and 8, with four processes of phones | 3,600, kill | 5,581 and 1,521 | 2,418 and 1,116 | 0.03 and 0.02 | Phones began up to 1.5 s late, for want of open files. |
| | 3,600, pause | 11,963 | 11,963 | 2.31 | Tills' searches fed themselves. |
| | 4,800, kill | 14,548 | 14,548 | 1.08 | 97 "wrong answers" |
| | 4,800, pause | Collapsed | | 1.42 | 11 "wrong answers" |
| All eight, tills that share a survey, and twelve processes | 3,600, kill | 5,847 | **373** | 0.014 | |
| | 3,600, pause | **1,395** | 802 | 0.04 | |
| | 4,800, kill | 10,278 and 6,871 | 3,547 and 2,225 | 0.06 and 0.05 | |
| | The same, while the host withheld more | **Collapsed** | | 1.57 | 29% were unconfirmed. |
| | 4,800, pause | 26,357 | 25,869 | 0.66 | |
| The same without the pace | 4,800, kill | 13,770 | 9,572 | 0.08 | |
| | 4,800, pause | 30,318 | 30,318 | 0.89 | |

No run had a violation. Four of the "wrong answers" were printed, and each was a till that had stopped because it could not use its folder. One of those runs also reported too many open files. The rest were not read. No run of the later build had any.
The pace's gain is within the spread of these runs.

**Overload.** The rate was 4,000 a second, and 10,000 for four seconds. Each is one run, and they differ only in the seventh change.

| A late timer's wait | Slowest payment | Back under a second | An archive's connections a payment | Clients' errors |
|---|---|---|---|---|
| Twice | 20,752 | Not before the load ended | 0.27 | 733 |
| **Eight times** | 3,641 | Two seconds after the burst | 0.005 | 0 |

The first build, at 3,600 and 7,900 for five seconds, had not recovered when its load ended.

## Options that lost

| Option | Why not |
|---|---|
| Checks at growing ages, with no notice | By arithmetic it saves only two hedges in the first ten seconds, and every payment still reaches an archive: 40,000 handshakes a second for each at the peak. It remains as the rule for an overload. |
| Leases of four times the wait | They would cover a whole drain at 80% load. But a holder that hangs after a minute's outage would cost three more. |
| Archives also sign that a backlog is draining | Anyone could prolong that with old payments. |
| A window that widens half as fast | It was built. The drain took a third longer in its test. The window now narrows only to what the path has just carried. |

## The price

- After a real outage, a holder that hangs or lies costs a payment as long again as it has waited, and 4 s. That was 4 s in all. The two tests of that were replaced by ones with the new bound, and the tests of exact schedules with them.
- A first gateway that keeps a payment, and a second that says `busy`, now cost it 2.2 s, where a third would have paid at 600 ms.
- A wallet whose clock is fast by more than about 200 ms finds the first notice too old, and hedges once.

## What stays open

- **The goal is missed.** It was met in one run at 3,600, from the first whole second with a quorum, and in none at 4,800.
- **Seats run out.** With 20,000 open files a gateway has 5,000 links and holds 3,750 payments, so three hold 11,000. At 4,800 a second the handshakes doubled from the outage's third second on, when those were full.
  Try first a larger share of the files for links, and a lease that is renewed without a seat.
- In a pause a gateway passes payments on until it finds the validators silent, and tills ask the archives about those.
- A wallet that finds no seat now comes back when its lease ends, if that is before the time that it was given.
- The windows and fair queues are as many as before. KT7, KT15 and Z3 are untouched. The SDK has [since got the rule for late timers](gateways-that-hang-after-a-notice.md#late-timers), but its till still asks about an expiry once a second.
