# Clients with floors and overlapping calls

A tester read the Rust wallet, its commands, both tills, the SDK, and the routes of banks and archives that they use. Every run was on a devnet
of six validators, with unchanged programs. No run lost money, paid a bill twice or changed a request's outcome.

## Found

- **The SDK's `balance` said 0 while the wallet's own sweep was on its way.** An app was killed with a few payments in flight, and asked for its balance
  several times after its restart. A sweep that is signed and has no votes is neither unclaimed nor returning, so those calls did not wait, and nothing marked
  their answer as too low. `wallet/sdk-balance-beside-a-sweep` showed it in three runs of three, and its control passed. If the app closes while the
  gateways are out of reach and its sweep is unsent, every later `balance` says 0 until `resume` is called. That was seen in two runs of two.
- **A wallet that knew that it was behind refused a bill for a payment that was dead.** It adopts what the archives list as pending, and compared the bill's amount
  with such a payment before it had caught up. Both wallets said that retrying cannot help, and the command said so on every run. `wallet/restored-wallet-refuses-a-bill`
  showed it in three runs of three, and its control passed. It did not show when the cancelled payment had no vote, since no archive lists such a payment.

## Held

Two throwaway programs made random calls that overlapped, and closed the SDK in the middle of them. Meanwhile one node at a time was killed or paused.

- **Wallets with floors.** Two wallets paid, cancelled and signed keeps while their clocks, which began weeks behind, went forward in steps of two hours, so that their floors rose.
  Their journals were rolled back or lost, and the Rust wallet took turns with the same keys. In two runs, of 179 rounds in all, every balance that was checked after `reclaim`
  agreed with the archive. Only the second run checked for a bill that was paid twice, and it found none.
- **A shop that began with no money.** Its wallet's journal, and its till's journal or mirror, were rolled back or lost between sales and refunds. Of 78 requests each ended once. Each of
  87 payments was shown once, and was a sale or went back in full. The balance was right at the end.

No call hung, and no rejection went unhandled. No run had a liar, a split vote or 150 validators, and the Rust till was only read.

## Leads

The first two were seen. The others came from reading. Tests have since shown all six, and [each is fixed](../bugs/README.md).

- Closing an SDK wallet sometimes rejects a waiting `pay` with an `AbortError`, and not with the code `closed`.
- If an SDK journal's backup holds a payment that was only prepared, and was later confirmed, `restore` and `balance` fail until `resume` is called, since they ask no archive about that payment.
- The SDK fills holes only through the first gateway in its list, even when that is down and another has named the holes.
- The SDK signs and sends a payment even if its signal has been aborted already. With no reference, the caller is not told its id.
- A `FileJournal` that is opened through a symbolic link to the file has another lock, so two processes could write to it.
- `wallet accept` leaves its receipt in the inbox if another command has the till open. If that one is about to exit, the receipt waits for the next till, with no warning.
