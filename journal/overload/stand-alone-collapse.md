# Why stand-alone wallets did not recover

**Problem.** At full size, with every payment from a wallet of its own over HTTP, the network did not recover from an outage and a rebound: 1.0 of 4.1 million
payments had no receipt 30 s after the load. [We blamed](overload.md#what-was-still-wrong) the gateway's window, which does not count the work of checking a copy's earlier votes.

**That guess came from averages, and was mostly wrong.** The gateways' logs, which nobody had read, said `Too many open files`. There were five causes, and the guess was the least.

## Making it fail cheaply

What matters is one gateway's load, so a quarter of the gateways will do: four, at 30,000 payments a second, with 150 validators on 21 machines. That is 216 cores
in place of 712. Each machine also noted the CPU time of every thread, and its sockets. Each figure below is one run, and only the second and third rows shared machines. [The reports](../measurements/runs/stand-alone) are in order of time.

| Code | Without a receipt at the end, of 1,035,000: wallets on their own machines | On the gateways' |
|---|---|---|
| Causes 1 and 2 mended | 307,079 | 515,319 |
| And the lab's sockets, and 3 | 132,591 | |
| And 5 | 136,324 | 315,361 |
| And 4, and the lab's copies | **0** | **0** |
| All five, with the lab's copies as they were | | 258,704 |

The first three rows waited 25 s after the load, and the last 40 s. The fourth needed 25 s and 21 s. The lab's copies outweigh cause 4, whose own gain was therefore not measured.

## The causes

1. **Clients took every file descriptor,** so gateways could not reconnect to the validators that came back. Four of sixteen had no quorum for most of the run. HTTP now gets at
   most half of a process's descriptors, and links from strangers a quarter. Reading that code showed another fault. When the table was full of addresses with one connection each, as real
   wallets would fill it, only one of them was ever asked to give way, so one busy wallet could keep all newcomers out. They now take turns.
2. **Validators cited votes on bundles that they had pruned.** The gateway asked all 150 for the body, gave up after 5 s with `no_quorum`, and never tried an archive. This needs no short
   retention: at night a validator remembers votes for longer than the hour for which it keeps bodies. It now answers `overlaps`, which sends the gateway to an archive.
3. **A lone wallet's backlog went round all the gateways,** so each of them fetched and checked nearly every earlier bundle. It now moves by the clock, as the courier's does.
4. **Refusals filled the gateway's network.** Each payment of the backlog came back at least every 4 s, which is 30,000 refusals a second for a gateway that confirms 7,500, and over HTTP each takes as
   many packets as a receipt. A gateway now paces them to 4,000 a second by asking for longer waits, and wallets on HTTP believe up to 30 s, but never more than the payment's age.
   **The price:** a lying gateway can now hold an old payment for that long, where it could for 4 s, as on a link it still can. A new payment is held for 600 ms at most, as before.
5. **Earlier votes queued for the processors until their bundles timed out.** No backlog is now admitted while they queue. Run with and without on the same machines, that took the payments
   which gateways gave up on from 33,669 to 1,729, and changed nothing that a payer sees. It stays, since it bounds wasted work.

## Options for the refusals

| Option | |
|---|---|
| Let the relay book appointments up to 30 s ahead, for links too | Built. A small window made 30 s out of a few refusals, and a simulated fault test was left with 432 unconfirmed. On a link, refusals share frames and cost little. |
| Hold the request until there is room | It would look perfect in the lab, whose wallets share 3,000 sockets. A real backlog has over 100,000 for each gateway, and would keep new payments from connecting. Not built. |
| HTTP/2 | The lab's wallets could share a connection, and real ones cannot. Not built. |
| **Pace refusals at the HTTP door** | Taken. It does nothing below 4,000 a second. |

## Two faults of the lab

Its HTTP client kept a pool for each gateway with no common bound, and spent two cores on opening connections once requests piled up. The wallets now have a small client of their own.

And a payment that the load "resent or hedged" became two wallets, each of which retried until it had its own receipt. So 80% of the backlog was served twice, which no wallet would ask for, and the courier
never did. In `7c86f7b` it is one wallet that sends one more copy. That is what a trace means by those words. But **it is a lighter load than before, and the heavier one still does not recover**, as the last row shows.
A gateway gets through only some 400 earlier bundles a second, and scattered duplicates then time out in front of each other.

## What is left

These machines have almost nothing to spare for stand-alone wallets. All of a machine's packets pass through one thread, which is 77% busy at 7,500 payments a second with the wallets on
the gateway's machine, and 95% with them elsewhere. So with no fault p99 was 165 ms in the first case, and 1.2 and 5.7 s in the second. After an outage nothing is lost, but the backlog drains only once the load falls,
and new payments stay slow until then. The cure is more gateways, or a faster network for each.

At full size, with that lighter load and the wallets on the gateways' machines, all 4,140,000 payments were then confirmed, the last 30 s after the load. The network confirmed about 108,000 a second while 120,000 were offered.

**The lighter load has been taken out again.** It was made after the run had failed, and its reviewer judged it less strict. So the lab's `wallets-rebound` is the heavier load, and is still missed.
