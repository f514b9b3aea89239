# Phones that bring their own connections

**Problem.** The lab's stand-alone wallets shared plain connections, and began with none. A phone has a TLS connection of its own, which it can open while its payer is still looking at the bill.

`load --connect` now chooses between `shared`, `ahead` and `late`, and `plan --tls` gives gateways a certificate. The wallets resume no session, and offer X25519MLKEM768 as browsers do.
They do not check the certificate, which costs a gateway nothing. A connection that is opened ahead waits a quarter of a second, where a real one waits several, so a real gateway holds more of them.

## Figures

One gateway took 7,500 payments a second against 150 scripted validators, on a busy machine. Each figure is one run.

| Connection | The gateway's µs a payment |
|---|---|
| Shared | 228, 215, 230 |
| New, plain | 257 |
| New, with TLS, a P-384 certificate and AES-256 | 659, or 693 if opened ahead with `/ready` |
| New, with TLS, P-256 and AES-128 | 461, 519 |

So a handshake costs 250 to 290 µs, and **the certificate's curve matters most**. The first runs had P-384 only because it was the certificate library's default.

The server now prefers the suite with SHA-256, since SHA-384 was 5% of that profile. It sends no tickets, which its cache of 256 sessions could not have honoured, and connections inherit their socket options from the listener.
With P-256 at 5,000 a second, those and [the relay's changes](legs.md) gave 532 µs against 550, which is within the noise. With TLS a gateway has up to eight threads for wallets, since three would be full at about 9,000 a second.
Dropping the post-quantum key exchange was not tried: it was a few percent of the profile.

At full size, with 150 uneven gateways and a TLS connection opened ahead for each payment, p50 was 134 ms and p99 190, against 127 and 181 on shared plain connections.

In Chromium, the SDK's `post` reached both payment routes of a stand-in on another origin with no preflight. A JSON request beside them had one.

## The wallets' own cost

Each wallet decoded its 120 votes, and encoded them again to see that they were canonical. Now it compares their bytes with a list that an earlier wallet has verified, and decodes only its payment and its path.
A shard took 154 µs a payment against 188 on one machine, and at full size the busiest took 1.0 cores against 2.0, on other machines.
