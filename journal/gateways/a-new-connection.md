# What a new TLS connection costs a gateway

**The problem.** A phone that pays over HTTP brings a connection of its own. That made a payment cost a gateway 500 to 570 µs with 150 validators, and the aim is 250.

**The aim is missed, and cannot be met with this key exchange on these processors.** A server that does nothing but the handshake and one answer takes about 210 µs. One change of ours gained 45 µs. Resumption and HTTP/3 gained nothing, and are not kept.

## The floor

[A program of 160 lines](a-new-connection.patch) takes a request of 400 bytes on a new connection, and answers with 10 kB. It has rustls with aws-lc and hyper, as the gateway does, or quinn and h3.
Each figure is one run of 4,000 connections at 2,000 a second, on three cores of a Xeon with IFMA whose other threads were overloaded.

| µs a connection | Server | Client |
|---|---|---|
| No TLS | 55, 53 | 72, 64 |
| **P-256 certificate, X25519MLKEM768, as now** | **230, 205** | 417, 370 |
| X25519 alone | 187, 162 | 338, 304 |
| An Ed25519 certificate, which browsers refuse | 188, 211 | 303, 345 |
| A P-384 certificate | 308, 303 | 747, 727 |
| An RSA-2048 certificate | 542, 551 | 302, 291 |
| A ticket is sent, and not used | 218, 220 | 387, 378 |
| Resumed, with P-256 | 228, 206 | 267, 240 |
| Resumed, with RSA-2048 | 222, 225 | 258, 261 |
| HTTP/3 | 490, 563 | 570, 645 |
| HTTP/3 with tickets, whose use was not counted | 506, 473 | 526, 504 |

## Where a real gateway's time goes

This is a profile with six validators, at 2,500 new connections a second.

| Share | What |
|---|---|
| 17% | X25519: a new key, and the agreement |
| 7% | ML-KEM |
| 9% | The certificate's signature |
| 21% | The rest of the handshake: key schedule, parsing, and its reads and writes |
| 9% | The request's guard, routing, handler and receipt |
| 8% | hyper, and the answer's encryption and write |
| 12% | The relay's thread, with the payment's own signatures |
| 17% | Accepting, closing and the scheduler |

Allocation and copying were a tenth, but no caller had more than half a percent.

## What changed

The loop that accepts ran on the main thread, which is no worker of the runtime. So a worker woke that thread for each connection, and it woke a worker again. Every server now accepts on a worker.
With six validators at 1,500 a second that took a payment from 427 and 412 µs to 381 and 363, in turn on the same crowded cores.
With 150 scripted validators on an EPYC with no IFMA, `TLS=1 bench/gateways.sh 1 7500 --standalone-percent 100 --connect late` gave 616, 683 and 686 µs without it, and 573, 691 and 612 with it. The host withheld much time in the second pair.

## What was left out

| Option | Why |
|---|---|
| Session tickets | They save the server a signature, which costs no more than opening one ticket and sealing the next, since the key exchange stays. They save no round trip, and a relaunched phone has none. A till would save 130 µs a minute. They help only a server with an RSA certificate, which should get a P-256 one. |
| HTTP/3 | It costs over twice the CPU, and Node's `fetch` lacks it. It saves one round trip, which connecting while the user scans hides anyway. |
| X25519 alone | It saves 43 µs. But a closed network's payments are private, and a recorded handshake could then be opened by a future quantum computer. |
| Reusing the server's X25519 key for a second | It would save 5%, at the price of forward secrecy. Not built. |
| `TCP_DEFER_ACCEPT` | It would save one wake-up of three, and only on a gateway with time to spare. Not built. |

An earlier entry guessed that ML-KEM was a few percent. It is 7% of a gateway, and a fifth of the floor once its two more kilobytes are counted.

At the peak the floor alone is 25 cores over all gateways. Edges are how that is spread.

## What accepting on a worker broke

A witness whose disk hung used to show it only by accident: its HTTP server accepted connections on the thread that waited for the disk. Once that moved to a worker, it said that it was ready, and the story `hung-disk-of-a-witness` failed.
A probe on a kept connection would never have noticed either. So the witness now watches how long its disk has had the present request, and is not ready after 10 s.
