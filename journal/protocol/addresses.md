# Addresses have a checksum

**The problem.** An account was written as its bank's index, a colon and its key in hex. Almost any 32 bytes pass for a
key, and a payment is final. A trial from outside paid 32 of 32 addresses that had one wrong character.

**The options.** None was timed, since no address is read or written on a payment's way through the network.

| Option | Length | Verdict |
|---|---|---|
| Check that the key is a point of the curve | 66 | Passes about half of all typos, and every wrong bank. |
| Hex, and four bytes of a hash | 74 | Likely to catch a typo, with no guarantee, and home-made. |
| Base58Check | about 52 | Mixed case, and no guarantee. |
| **bech32m** | 64 | Catches any four wrong characters. Rust has a well-kept library, and the SDK already depended on one. |

**Decisions.**

- The checksum covers the bank, since the right key at the wrong bank is another account.
- `Account` has one text form, used by `Display`, `FromStr` and serde alike. Statements and the bank's `opening_deposits`
  used to spell it as a table of bank and key, which was a second unchecked way in. The bytes that are signed are unchanged.
- Only lower case is read, though BIP 173 allows upper case. The SDK and its users compare addresses as strings, and a second
  spelling would let a wallet take one bill for two.
- The network is not in the address. That would make every `Display` need a network, and the owner of a key can spend from
  it on any network where that bank opens the account.
- The black box works the checksum out itself, as it does the rest of the protocol, and is held to `vectors/addresses.jsonl`.

**`verify` with expectations.** `verify` exits with 0 for any proof that holds, a proof of death included, so
`verify && ship` shipped for nothing. Making every other proof exit with 1 would have left auditors unable to tell good
evidence from bad. Instead, with `--payee`, `--amount` or `--reference`, only a receipt that matches passes. A cancel never
does, since it pays nobody.
