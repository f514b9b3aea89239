# Encoding format 2 so that format 1 keeps its bytes

## Problem

Payments gain a deadline, `known`, a run and a salt. Allowances gain a floor, a signer, a generation and a term. Stamps gain noes, a round and the dates of first yeses.
Ids and seals are hashes of a fresh encoding, so every stored value must still encode to the same bytes, or old receipts stop verifying and logs stop chaining.

## What was chosen

Each type announces its new fields with bytes that format 1 refused. One decoder reads both formats, and needs to be told nothing.

| Type | Malformed in format 1 | Cost for an honest payment |
|---|---|---|
| Terms | A reference's length of 37 to 127 | 31 bytes: 249 against 218 |
| Ballot | A bitmap that is one zero byte | None. Round 0 with no noes has the old bytes. |
| A validator's term | An index above 65,535 | None in term 0 |
| An amendment's subject | The same | None |

`vectors/format-1/` is a frozen copy of the old vectors. All of its payments and proofs get their old ids and verdicts.

Decoding and hashing a bundle of 1,024 payments takes 0.85 µs a payment in format 2, and 0.60 µs in format 1. Checking its signatures takes 4.6 µs in both.
These are the best of 300 and 40 runs of one release build on a busy AMD EPYC. The difference is the id's second hash and the signature's hash, and is about 2% of the 11.8 µs that a validator spent on a payment.

## Options that lost

- **A version number in front.** A payment starts with four arbitrary bytes of the network id, so there is no room for one.
- **A separate Rust type for old payments.** Bodies in old logs would need a second decoder in every reader.
- **A `Place` of 32 bytes.** A place starts with 64 arbitrary bytes, so only its context could say which form it has, and batches and answers give none. The hash is padded with zeros instead.
  That wastes 32 of a place's 390 bytes, and leaves the leaf's formula and the place's encoding as they were.
- **Leaving an allowance of an unknown term to validators,** as an added bank's is. Code that takes a valid payment of a founder for a verified allowance would have been fooled by `term = 1`. Such a payment is invalid.

## Holes found on the way

- **Evidence lost its signature.** A quoted vote was a payment and a path, and the payment's signature came from the receipt's place. A place now has only the hash, so a quoted vote holds the whole place.
  `invalid_vote` must then check that the hash is of the quoted signature. Without that, anyone could spoil a signature and convict an honest validator.
- **Dates made votes too large.** The first encoding let a ballot date each of 1,024 yeses differently. By arithmetic that is 10 kB a vote and 1.2 MB a receipt, which no frame holds, and a bundle that interleaves
  two earlier ones gets there with nobody lying. A ballot now has at most 128 dates. The validator refuses the rest, and the archive proposes them again, so the worst bundle takes eight proposals.
  A tree of dates would have removed the limit, but then payments could no longer share votes.
- **A payment could be its own rival.** A proposal that lists a payment again among its rivals would turn its yeses into noes, since it overlaps itself. A proposal may name no id twice.
- **Two archives out of turn.** With one wait for all others, two honest archives become free at the same moment and can split the round again. Each now waits one more turn than the one before it.
- **A cancel can stay undecided,** since it has no later rounds. `contested` remains for that case alone.
