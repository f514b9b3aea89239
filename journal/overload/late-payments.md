# What a late payment asks

**Problem.** With real clients, overload fed itself. Runs collapsed at 2,500 and 4,000 a second, and `real-outage` at 300 on starved cores. A late payment's wallet turned to every archive for several things at once, and those handshakes made more payments late.

## The counts

A relaunched phone on a closed network with three archives, whose bank has yet to count its last five payments. The gateway holds the payment, and then answers. No gateway has excused it, since [an excused payment](holding.md) asks nothing. These are requests to all three archives together.

| | Before | After |
|---|---|---|
| Rust, a second late: look-ups | 3 | 3 |
| The canvass, on a thread and connections of its own | 3, and a gateway | 0 |
| SDK, half a second late: look-ups; the canvass | 3; 3, and a gateway | 3; 0 |
| SDK, waiting 5 s: look-ups | 15 | 15 |
| The canvass | 3, and a gateway | 0 |
| The time, the bank's amendments, and two lists | 96, in eight rounds | 12, in one |
| Rust's payer in virtual time: rounds of news in 5 s; in 100 s. By reading, each is 9 requests. | 4; 28 | 1; 5 |
| Handing in, in both | 3 for each uncounted receipt | The same |
| A launch that owes a dead archive a receipt, in Rust | The dead archive, and a canvass | The dead archive |

We had blamed the canvass and the handing in. In the SDK the largest part was neither: it asked why the payment had no votes as fast as its back-off allowed.

## What changed, and what still guards each fault

**No canvass while the checkup is current.** The canvass is how a short run learned of a removed node. A removal on a closed network voids every pass, so any archive that is still listed refuses the wallet's, and a refusal still begins a canvass, which ends before a fresh pass is shown.
So does a question that finds a node out of reach, since its caller may need the new list. Only a wallet whose archives have all been removed, and still answer, now waits for its bank's word. The manual already allowed that a day.

**News at growing ages.** A fast clock, a suspension and lost history all show in the first answer. So the question comes a second after the payment is overdue, and then at four times the age of the last, at most 30 s apart. If too few archives tell the time, it is repeated as before. A cancel's questions are unchanged.

**The price.** A bank that is suspended while its customer's payment already waits has that payment called off up to 30 s later, where it was 4. The SDK finds a fast clock a second later than it did, which is when Rust does.

## Options that lost

All were argued, and none was built.

| Option | Why not |
|---|---|
| Look a payment up at one archive at a time | It saves two handshakes. But a contested or dead payment would lose a second for each archive that hangs or lies, and the inquiry does not know why it was begun. |
| Hand in only the late receipt | A queue notes one number, so the checkup could no longer offer the receipts that it had passed over. As it is, each receipt is asked about once in its life. |
| Ask the bank whether it has counted a late payment | One request in place of three, but it shows only that one archive has the receipt. |
| Try a dead archive only at the checkup | An archive that returns would lack a receipt for a day. The try costs the living nothing. |

## What stays open

- A waiting payment that is not excused still asks each archive about once a second. A receipt that ends those requests closes their connections, so handing in opens new ones.
- A receipt that a gateway brings late is handed in, though the delivery nodes have it. The courier does not say who brought it. [A patch](late-payments.patch) begins that, and has never been compiled.
- Whether the collapse is gone is not known. `real-outage` at 300 a second ran once with this change and once with a build from just before it, on nine shared cores. Neither collapsed, and they did not differ: the slowest new payment after the outage took 785 and 781 ms,
  and an archive had 0.2 connections for a payment in both. Those cores were not starved, and an outage's payments are excused. The rates of 2,500 and 4,000 were not run.
