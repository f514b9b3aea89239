# What is signed, and how it is encoded

**Encoding.** Postcard through serde, and not a format of our own. Integers are variable-length, which makes a typical
payment 216 bytes against about 240 with fixed widths, and every byte of a payment is sent and written 300 times.
Postcard accepts padded integers, so hashes are always taken over a fresh encoding, and a proof file must equal its own
re-encoding. Otherwise a receipt with a changed bit could still verify.

**Every signature is over a 32-byte hash**, under a label of at most 14 bytes. The challenge then fits one SHA-512
block, and payments, allowances, seals and votes can share one batch.

**A leaf is the hash of the id and the payer's signature.** The first plan was to hash the full signed bytes again. This
binds the same things for half the hashing. It also made plain that one id can sit in two bundles under two different
signatures, so each part of a receipt carries its own.

**The network id is not the hash of the whole network file.** That was the starting rule, but it would make every
receipt and allowance foreign on the day that a bank moves a server or renews a TLS key. The id covers the name, β, γ
and the signing keys in order, which is all that any proof depends on.

**A payment carries four bytes of the network id.** The signature alone already binds the network, but a payment for
the wrong one would then be reported as forged. A clear error was worth 2%.
