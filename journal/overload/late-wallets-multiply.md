# Why late wallets multiplied the work

**Problem.** A run on 198 machines, with 120,000 payments a second from real phones, collapsed within six seconds. The 50 gateways, whose limit is handshakes, took 3.2 million connections for
1.2 million payments that fell due, of which 0.93 million were confirmed. The 11 validators took 0.42 million.

| At the gateways | Millions | Cause, found by reading |
|---|---|---|
| Links dialled | 2.23 | Hedges, and dials beside a slow handshake. Only 1.04 million copies came on links. |
| `GET /v1/amendments` | 0.42 | The first chain below. It calls three gateways and three validators, and the two counts agree. |
| `/v1/network`, and then `POST /v1/payments` | 0.28 and 0.21 | The second chain |

1. A payment that has no link after a second is overdue, and is looked up. A look-up that finds nothing made the wallet ask for the time and the amendments. The archives had a second to answer, on new
   connections. If none did, three gateways and three validators were asked. With no time to be had, all nine calls were repeated after every look-up, so they grew with the wait.
2. A gateway with 1,024 handshakes under way drops further calls, and a starved phone finds any port slow. The wallet took either for a firewall, and called the same gateway again over HTTP.

## The change

**It is not applied.** It is kept as [a patch](late-wallets-multiply.patch), since the simulator's load tests had not ended in time. The rest of this entry describes the patched code.

1. **The time comes first,** on the wallet's [lines](../../crates/wallet/src/lines.rs) to the archives, which have a bound. If a majority tells it, only the archives are asked for amendments. If not, nobody is.
   Other nodes are asked when a gateway says that a bank is barred, and after the 4th, 8th and 16th silence, and so on. Unknown keys, refused passes and archives that refuse connections have their own triggers, as before.
2. **HTTP waits while any gateway's link port has taken the wallet's call,** for 4 s at most. A dropped call gives the other gateways' links the same head start as a slow port does, and that timer now allows for a starved process.
   A port that refuses the call still leads to HTTP at once.

Asking substitutes one at a time inside `catch_up` lost: nodes use that too, and one gateway that is behind would end the search.

## Measured

| In the tests | Before | After |
|---|---|---|
| One round of questions with busy archives: requests for amendments to archives, and connections to other nodes | 3 and 6 | 0 and 0 |
| A crowded gateway, while another is linked: HTTP connections | 1 | 0 |

Each column below is one run of debug builds on four cores, with six validators, eight gateways and three archives, at 1,200 a second for 6 s. That is far more than those cores carry.
**The host was about twice as busy during the first,** so the table shows a direction and not a size. The two changes were not measured apart.

| For each payment, at all nodes of a kind | Before | After |
|---|---|---|
| Connections to gateways | 9.0 | 5.0 |
| Their requests for amendments, and for the network | 0.10 and 0.19 | 0.02 and 0.05 |
| Connections to validators | 3.5 | 1.1 |
| Connections to archives | 5.4 | 4.8 |
| Confirmed | 49% | 58% |

## The price

- If the archives hang, and no gateway says that a bank is barred, a waiting wallet that has had its checkup asks other nodes much later. That took 38 s in a trial. One that finds no gateway either still asks when it goes straight to the validators.
- If one gateway keeps a payment on its link, and a second can be reached only over HTTP, the second is tried up to 4 s later, unless its link port refuses the call. A third gateway or an archive is not delayed.

## What stays open

- **Both runs collapsed, and the run on many machines has not been repeated.** The change removes at most the 30% of that run's connections to gateways that were HTTP.
- **The links are the larger part.** A wallet cannot tell a slow handshake from a gateway that hangs, and three of those must not cost a payment its second. So it dials up to four, and abandons the losers.
  A gateway could answer a call that it has no time for before the handshake, which would need a change of the protocol.
- If every gateway that a wallet dials drops its call, it still tries each over HTTP.
- A slow handshake still makes a payment overdue, and so sends it to every archive. Going straight takes a link to every validator. A wallet whose connections to archives fail canvasses every 10 s.
- The phones' processes ran out of open files late in that run, which makes every node look gone.
- The SDK has no links, and asks no validator. After a failed request it asks the archives and one gateway, every 10 s at most. It is unchanged.

## Why the patch stays a patch

It removes at most three connections in ten, both of its trial runs still collapsed, and it weakens two promises of time. It was also ready only after the independent check had begun, so nobody else would have tried it under faults.
