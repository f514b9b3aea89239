# One connection for a payment

**Problem.** Counted through a proxy that delays every byte, a relaunched Rust wallet made two connections to every gateway, and at a round trip of 300 ms one to every validator.
The SDK hedged every payment above a round trip of 120 ms. Both counted a payment's age from the call, so three round trips of handshakes passed for a slow gateway.
A handshake costs both ends more than the payment does, so with 150 gateways a phone spent nearly all its work on links that it never used.

## Link or HTTP for a single payment

| | For | Against |
|---|---|---|
| **The link** | The phone checks one signature against a pinned key, and loads no certificates. It sees the write, and gets a sign of life after 50 ms, so it leaves a hung gateway in 200 ms and not 500. It is encrypted whatever the gateway's URL. | A second server at the gateway must stand a crowd. |
| HTTP | One server and one rule for both libraries. | A certificate chain for each payment, and the system's roots for each launch. |

Rust stays on the link, and uses HTTP only if the link's port is out of reach. Before, it tried HTTP whenever the link took 200 ms, which doubled the handshakes of a gateway that was short of time.

## Telling a slow line from a hung gateway

A launch that knows nothing cannot: both are silent for 600 ms. So the wallet remembers its line.

| Option | Verdict |
|---|---|
| Time the TCP handshake, and expect TLS's answer as soon | It needs no memory. But a proxy on the way, as mobile networks have, answers TCP itself. Argued only. |
| A fixed wait that suits 300 ms | A hung gateway would cost everyone 800 ms. |
| Remember how long the last payment took | A stall or a liar then makes the next hedge late. The SDK's test "a stall does not turn a wallet to a gateway that hangs" would have taken 1,350 ms for its 525. |
| **Rust: remember the handshake** | The validators have no part in it. It falls at once, and at most doubles, plus 50 ms, with each link. A liar that is slower than that loses to the second dial. |
| **SDK: after a hedge that lost, time `/ready` at a second gateway** | `fetch` shows no handshake. The lesser of the two times counts, so neither slow validators nor one liar can raise it. It costs one request after a surprise. |

A payment whose link is overdue is not copied. A second gateway is dialled, and the first link to come up takes the only copy.

## The last resort

Going straight to the validators takes 150 links, so a crowd of phones that doubted its gateways attacked the validators. A wallet's single payment now goes through an archive, two at most at once.
It goes straight if no archive is in reach, if a new payment has had no answer from one for 3.2 s, and with every fourth later copy. Batches, banks and the lab's couriers go straight as before.
**The price:** if every gateway and two archives hang, a payment takes about 3.7 s, where it took 0.5.

## Measured

Eight sales each, with two gateways, counting only what goes to gateways for the payment. The machine's load average was about 100.

At round trips of 100 and 300 ms alike, Rust made one link, and the SDK sent one copy. Each phone had paid once before, and so knew its line.

The courier's timer also woke every 8 ms for as long as any timer existed, stale ones included: 60 times for each payment, and without end for a waiting one. It now sleeps until a timer is due.

## When one gateway fails

Real Rust clients made 150 payments a second through four gateways, on four crowded cores. Each phone was launched anew. Each row is one run, and none is near a quiet machine's capacity.

| One gateway, for 5 s | Payer's p99; slowest, ms | Till's p99; slowest |
|---|---|---|
| Is dead | 45; 64 | 53; 71 |
| Hangs | 247; 257 | 252; 271 |
| Stutters | 227; 252 | 232; 255 |

A gateway's CPU for a payment could not be told from its fixed costs at that rate, and the link was not measured against HTTP.
