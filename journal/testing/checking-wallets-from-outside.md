# Checking wallets, disks and floods from outside

**Problem.** The black-box check signed its own payments and spoke HTTP, so it said little of the wallets that people would use, and
nothing of full disks, damage or floods. `docs/promises.md` listed these as unchecked.

**The old scenarios keep their load.** The new stories run only where a scenario asks for them. The new questions that every run asks
come after the last cut, when the readers have stopped: a receipt posted any earlier could help an archive to pass a check that it would
have failed.

**Lying to the wallet.** The guess was that an HTTP proxy would do. But the product's wallet uses a link, and Python's `ssl` has no raw keys.

| Option | Result |
|---|---|
| Lie only to the SDK, which uses HTTP | Leaves out the wallet that ships. |
| A lying gateway in the lab | It would share the product's code, and its authors' reading of the protocol. |
| GnuTLS in front of the liar | Not tried. One more program to install. |
| The server's half of a TLS 1.3 handshake, from `cryptography`'s parts | Chosen: 130 lines, which protect nothing. |

With one lying gateway and one honest, a wallet may never meet the liar. So both are impostors, and whichever gets a payment first lies about it.

**A full disk** is a tmpfs in a user namespace, shrunk and then filled to the last byte. A limit on file size gives another error, and a
node that watches its free space would not notice it.

**Wrong guesses, all the checker's.** Each failed a first run, and was put right from the documents and the nodes' logs.

- A witness with a full disk was expected to stop writing. Its validator stops *stamping*, as promised, and heartbeats go on in reserved space.
- An archive and a bank write on for minutes in space that they have reserved, so that is now taken from them first.
- A running validator was expected to mend a recent entry as soon as a reader asked for it. It served a good copy, and mended the disk 18 s
  later, when it next read it. It is now restarted before the damage.
- A late reader was expected to say `skipped` when every validator had pruned. It raises its horizon instead, which `promises.md` did not say.
  `one-forgets` now covers the other case.
- `wallet reclaim` refuses until `wallet restore` has run, if the wallet has seen a payment that it did not make.
- A deposit of 2⁶⁴ − 1 was counted as malformed. It is well formed, but the bank was wrong to take it, and now
  [refuses it](../banks/bank-ledger.md).

**Two misses were the system's**, both of direct payments under floods: see [the promises](../measurements/checks-from-outside.md#misses-under-floods). The first was excused for a
while, since the attacker shared the wallet's address. Then the system was mended, and the excuse was taken out again.
