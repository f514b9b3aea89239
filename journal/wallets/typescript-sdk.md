# The TypeScript SDK and the vectors

**The problem.** With one implementation, the format is whatever that code does. A second one, held to the same vectors,
shows whether the document is enough and stops either from drifting.

**How independent it is.** It shares no code and no library with the Rust crates. But its author had read the Rust and wrote
`docs/protocol.md` first, so it is not a clean-room test of the document. It passed all 516 vectors on its first run.
The generator states each verdict by hand, so that refreshing the files cannot bless a wrong one.

**Which Ed25519.** WebCrypto is native and needs no dependency. Node's OpenSSL refuses 31 of the 43 signatures in the
vectors that hold under ZIP 215 (all but one of the 43 are crafted), so a payer could make a confirmed payment look forged to
a till. @noble agrees on all 62. We expected it to fail on unreduced encodings of R, by hashing them re-encoded; version
2.5 does not, and the vectors would catch one that did.

The price is speed. An archive's receipt at 150 validators (120 sealed votes, 23 kB) takes 200 to 300 ms of CPU in Node 20,
and 470 ms the first time, measured on a busy machine. The 3 ms target is for Rust; this is far from it. Trying WebCrypto
first and asking @noble only about its refusals would be sound, but would make verification asynchronous. Not built, not
measured.

**HTTP only.** Browsers cannot open a link, and Node cannot do TLS with raw keys. The link messages are still spelled out in
one test, to check the document's account of them.

**An append-only journal**, and not a snapshot or a key-value store: it is three methods to port, and "saved before sent"
is one awaited append. The cost is that a wallet replays, and holds, all its history. Node has no `flock`, so claimants
leave a file and then look for live rivals. That works on one machine and one process namespace only.

**Only a proof ends a payment.** The wallet checks validity itself, so it ignores a gateway's `invalid_payment` and
`retry: false`. `contested` has no proof: it is thrown when every archive says so, and the payment stays pending. While a
cancel is alive the wallet stops sending the original, which would only feed a split.
