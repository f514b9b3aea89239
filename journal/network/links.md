# Links: TLS 1.3 with raw keys, and frames on top

**Problem.** At peak a gateway writes about 250 MB/s to 150 validators in frames of about 11 kB. The banks share no
certificate authority, only the network file. Any peer may lie or stall.

**Authentication.** The options were self-signed X.509 with a pinned key, or raw public keys (RFC 7250). Neither was
measured, since they differ only in the handshake. Raw keys won: no certificate parser faces strangers, nothing expires,
and a wrong clock cannot stop a link. The price is that `openssl s_client` before 3.2 cannot talk to a node. Link keys
are separate from signing keys, so nothing signed in a handshake can pass for a seal.

One trap: rustls refuses a client that does not negotiate raw keys even when client authentication is optional. An
anonymous client therefore negotiates them and then presents none.

**Cost.** `cargo run --release -p tallyline-link --example many_links -- 150 11000 150` (the example was last in commit `a92902d`), over loopback, on a shared machine
with a load average of 10 to 20. One thread sends and one receives. Three runs of each, alternately, at 247 MB/s:

| | Reads a frame | Receiving, µs a frame | Sending, µs a frame |
|---|---|---|---|
| rustls straight on the socket | 3.0 | 17.4–17.9 | 18.2–20.2 |
| a 64 KiB buffer beneath rustls (kept) | 1.0 | 16.1–17.2 | 20.0–20.5 |

So the whole fan-out costs 0.45 of a core, with one write a frame (both counts are from `strace`). One link with 8 MB
frames carried 800 MB/s on 0.52 of a core to send and 0.40 to receive.

**A wrong guess.** rustls reads 4 kB at a time, and the buffer was expected to save a good part of the receiver's time.
It saves two of three system calls but only about 6%, because it adds a copy. It stays, for machines where system calls
cost more.

**Bounds.**

- A length prefix alone makes a receiver allocate at most 64 KiB. After that the buffer is at most four times what has
  arrived. Frames are not sliced from a shared buffer, which would let one kept frame pin many.
- At first a listener gave out its 4,096 places before it saw any key, so four addresses could lock everybody out.
  [floods.md](floods.md) says who gives way now, among pending handshakes and among links.
- A machine that is silent for 5 s fails the link (keepalive and `TCP_USER_TIMEOUT`); with the interface taken down
  in a network namespace, it took 5.1 s. A frozen process on a live machine
  still acknowledges, so that is left to the layers above, which never wait for one peer.

## The spike at second 30

Both good reference runs had a p99 of over 260 ms in second 30, and near 120 in the others. The suspects were all in validators:
the first pruning, the turnover of remembered payments, table growth, writeback. **It was none of them.**

- In each run one gateway of the sixteen was late, and not the same one: 1,835 and 1,996 payments, or about 260 ms of its traffic.
  The slowest payment at any other gateway in that second took 139 and 160 ms, and they use the same validators.
- That gateway was running. No payment waited over 32 ms for its bundle, and its wallets, on the same machine, were on time.
  What was slow was the wait for validators' answers: over 256 ms for 44 and 45 bundles, and for none at a gateway compared with it.
- The run with every payer new pruned and forgot on the same schedule, and has no spike.

So one machine's links to more than 30 validators paused together, which fits the stalls that those machines' tunnels are known
for, though the probe of one link from that machine shows nothing in that second. Hedging did its work: the slowest took 368 and
417 ms. Why it fell in the same second twice is not known. Nothing was changed, and it was not tried again on one machine.
