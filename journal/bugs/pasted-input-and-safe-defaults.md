# Pasted input, and four unsafe defaults

**Pasted values.** Each program had its own parser, and each took only the clean form. Now `protocol::pasted` is the one reading, and
`vectors/pasted.jsonl` holds the SDK and the explorer to it. Binary from peers still has exactly one encoding.

- BIP 350 refuses an address in mixed case. We take it, since a phone's keyboard capitalises the first letter, and the checksum covers the
  lower-case form anyway.
- A request in capitals throughout is refused, and the message says why. Its reference has been altered, and paying it would pay no order.
- `--amount 12.50` is refused, and not converted. Otherwise `12` and `12.00` would differ a hundredfold.

**References that look alike.** Normalising the bytes that are signed would change a reference that a payee matches exactly. So the bytes stay, and a
wallet compares *appearances*: NFKC, with no invisible characters, single spaces, one case, and a short table of Cyrillic and Greek capitals, dashes
and quotation marks. Unicode's full table of confusables was rejected, since it equates `1` with `l` and `rn` with `m`, which real invoice numbers
tell apart. Folding case has the same risk for sequential base-62 numbers. It was kept, because a refusal costs less than a second payment.
A reference with control characters counts as binary, or counters such as `00 00 01` and `00 00 02` would look alike.

**`verify`** passes only a payment's receipt. Statements and cancels need `--kind` too, since anyone can make either.

**`member init` with no certificate** could have refused, but a proxy that does TLS is a documented set-up. So the bank listens on loopback.

**`cargo install --git`** ignores the lock file, and Commonware's crates ask for any later release of one another. All ten are now pinned, and a test
compares the pins with the lock file.
