# Link versions, and telling a quiet peer from a dead one

## A version for links

Links had no version, so two releases with different messages would have met with "malformed" at best. The released programs must count as version 1.

| Option | Why not, or why |
|---|---|
| A first frame that holds the version | A released program would read it as a malformed message, and it costs a client a round trip. |
| ALPN with one name | A mismatch is a TLS alert, which names neither version. |
| **ALPN with the version and `tallyline/other`** | A released server ignores it. A server of another version can finish the handshake and send a farewell, which released clients already print. |

The refusal is logged inside the link crate, at most every 10 s, because every caller logs a failed dial at debug level.

## `TCP_USER_TIMEOUT` also ends a live connection

The option was set to find a dead machine within 5 s. Linux also applies it to a closed receive window, so a validator that stopped reading a link beyond
its credit, as it is meant to, lost that link. A longer value only moves the fault. `TCP_INFO` tells the two cases apart, but needs `unsafe`, which the workspace forbids.

So the option is gone. A client already asked the peer's kernel, by opening a connection, whether a silent peer is in reach. It now also gives the link up if that
fails for 5 s, and asks again every 5 s. The cost is at servers: a client that vanishes with bytes unacknowledged stays until the kernel gives up, in about 15 minutes,
or until its slot is taken. Keepalives still end an idle one in 5 s.

## Idle meant "has sent nothing"

A till on an event stream sends nothing, so a full server gave its slot to the next caller after 2 s. Counting written bytes would not do, since a stream's comments are 15 s apart.
A slot is now in use while the client waits for the server. A client that trickles a request or stops reading an answer is still idle, and a network with more slots than
the newcomer's still gives one up, so streams from one network cannot lock another out.

## Only HTTP in reach

A message that names the firewall would have left the payer unable to pay. The courier now uses a gateway's HTTP API while its link is down, and turns the answers
into those of a link, so that one retry rule and one verification serve both.

## Randomness after a snapshot

`rand::random` keeps its state in the process's memory. Every use now seeds from the kernel, the weights of batch verification included, at one system call for each batch,
and `clippy.toml` forbids the rest. TLS still uses aws-lc's own generator.
