# Salted batches, and votes handed to a bank

A tester tried to break two fixes: [a batch led by its first bill](../bugs/N-wallet-batch-holds-a-unit.md), and
[the bank's route for releases](../bugs/N-money-skip-loses-credits-and-releases.md). All runs had six validators, on a machine that was very busy.

## Found

**A till calls a payment `duplicate`, and never pays it back.** This is not from those fixes. A till with no mirror goes back to a disk that lacks a request, and takes
that request's payments as `unrequested`. The merchant opens the label again, and it ends as paid. The till then lists the other payment as `duplicate`, but keeps it, even after a restart.
In the SDK, the queue of pay-backs has passed it, and opening a request does not rewind that. It showed in 3 of 3 runs with the SDK and 2 of 2 in Rust, and not without the backup.
[M8](../bugs/M8-restored-till-changes-outcome.md) says that such a payment is kept, but it breaks D33, and the README did not list it.

`money/randomised --seconds 90` failed in 7 of 8 runs with "a payment is neither a sale nor returned", always at a shop with no mirror, and with nothing else.
In the seven cases at the SDK's shop whose files were kept, the till's journal has the payment before its request.

**A slow leader has its batch cancelled, so a batch can need the bank.** With one validator down, another paused for 3 s as the leader went out. The SDK's wallet heard of a fatal number of the
leader's votes before its receipt, and swept the plan's ranges. With the bank down, four of six bills could then not be paid, in 4 of 4 runs. With no pause, or with the bank up, all were paid. No money is lost.

## Held

- **The salted signature**, by reading. The nonce hashes the secret prefix, a salt of fixed length and the message. The challenge uses the key's own public half. Nobody else can make a second valid signature to fake a twin.
- **Twins.** Two SDK processes had one key, a coarse clock and the same random numbers, and paid the same bills in different orders. In 14 of 16 rounds they signed one payment in two ways. No bill was paid twice,
  and the payee's bank credited exactly the bills. The same held in 24 rounds of two devices that signed no payment in two ways, and in 7 of a snapshot from the middle of a batch.
- **The route.** It refused a confirmed payment's votes, a payment as its own rival, a rival elsewhere on the line, another payment's votes and another account's. After 10,973 repeated or damaged requests, and a restart,
  the total released had not changed. A deposit meanwhile took 0.12 s.
- `money/lost-history` passed. `wallet-snapshots` and `sdk-snapshots` at a fifth of their rate missed only the clock (B6, D29), at load averages over 200.
- The fixes' tests that were picked by name passed every time: five times in Rust, three in the SDK.

## The changed tests

The Rust tests of batches are as strict as before, with one gap. No test now asks for the balance while a wallet keeps paying batches, and the one that took its place rests between cancels.
On the SDK, with 5 to 40 bills always waiting, every `balance` answered, the slowest in 6.1 s. The exception for `/releases` in the API's test changes no other route.

## Leads

- The route checks one request at a time, in order, for anyone. A flood of long proofs at 150 validators might keep honest wallets' votes waiting past their patience. [It did, at 16, and is fixed](../bugs/N-bank-releases-flood.md).
- A liar and one customer can add a stretch to a bank's books with each request, at the rate of its disk. No quota was seen in the code that counts them.
  That was then run. 5,000 such requests, one after another, added 277 bytes each to the bank's data, at 73 a second, and released nothing. One cancel over all of them took 19 ms.
  The same customer with no liar added 203 bytes with each payment of one unit, at 3,100 a second. So the route gives no new power, and it has no quota. The README lists the growth as a known limit.
- Rust wallets were not run as twins, or with a slow leader.
