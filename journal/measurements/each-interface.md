# Each interface, on inputs that nobody had tuned for

We timed what users call, to find the worst gap. `bench/office.sh` has one payee and short ASCII references. `sdk/typescript/bench/interfaces.ts` adds a payee for each row, long references in several scripts, and the rest of the interfaces.

Each figure is one run, in seconds, on a new devnet of six validators. The devnet and the client shared four threads of a machine whose load average was 75 to 90.

| With so many rows | 10 | 10,000 |
|---|---|---|
| **Batch:** one payee; the same again | 0.12; 0.14 | 1.6; 0.45 |
| A payee for each row, reported as pain.002; equal amounts to one payee | 0.12; 0.10 | 1.2; 1.3 |
| **Command line,** afterwards: `pay`; `request`; `pay --request`; `refund` | 0.09; 0.07; 0.08; 0.10 | 0.09; 0.06; 0.10; 0.10 |
| `verify`; `wallet balance`; `wallet restore` of a wallet that lacks nothing | 0.02; 0.13; 0.25 | 0.02; 0.11; 0.16 |
| `wallet list` for the payer; for the payee | 0.10; 0.12 | 0.12; 0.25 |
| `audit --csv`, of three payments a row; `audit --since` with nothing new | 0.13; 0.11 | 0.60; 0.10 |
| `settle`; again; `--check` | 0.13; 0.11; 0.04 | 0.41; 0.12; 0.25 |
| **`wallet serve`:** a payment; 100 sales in turn; 10,000 sales, 100 at once | 0.04; 0.56; 2.0 | 0.04; 0.55; 1.5 |
| The payer's report; the payee's; a new till's events | 0.06; 0.04; 0.38 | 0.26; 0.14; 0.82 |
| **Bank:** opening accounts in one request; deposits | 0.05; 0.04 | 0.78; 0.78 |
| Its events; as webhooks | 0.34; 0.35 | 0.50; 0.67 |
| **Statements:** an account's as JSON; CSV; camt.053; the bank's | 0.05; 0.03; 0.03; 0.02 | 0.13; 0.12; 0.13; 0.09 |
| One for a period that has just ended | 4.0 | 3.6 |
| **SDK:** a new wallet's first payment, after two payments a row | 0.12 | 6.0 |
| Its balance; its list | 0.05; 0.00 | 0.05; 0.52 |
| A bill for each row | 0.05 | 8.4 |
| The same again, before the fix below | 0.26 | **124.6** |
| The same again, after it | 0.08 | 7.7 |
| A new till's takings | 0.22 | 4.4 |
| **Explorer,** from a new page: the overview; the payer; the shop; a reference | 0.54; 0.59; 0.63; 0.57 | 0.62; 0.82; 0.69; 0.84 |

## The worst gap

Running a payroll again through the SDK took twelve times as long as paying it, and 280 times as long as `pay --batch`. That is what an employer does after any error. The runs before the fix had a load of 90 to 700, where the first payment of the bills took 10.2 s.

A repeated bill counts as paid only if [its payment has not gone back](../wallets/bills-that-went-back.md), and the SDK asked three archives about each, 16 at a time, each waiting for a fresh answer. It also decoded a run's whole batch of receipts for each of its bills.

Now, once more than 16 are waiting, the rest share one list of the account's incoming payments, and only those that it names are asked about. That is the rule of the Rust wallet's batches. The list must begin after the bill's call, and a majority of the archives must first show that they are level.
If it takes over 3 s, each bill asks as before, so an account with a very long list of recent takings gains nothing. The last few batches stay decoded. The two changes were not timed apart.

What is left, 0.8 ms a bill, is reading the index and verifying each receipt again.

## The next gaps

- The SDK pays, restores and repeats at a fifth to a seventeenth of Rust's pace, for [the same reason](../wallets/the-sdk-reads-faster.md#the-roofline) as its till is slower.
- A statement that ends now waits about 4 s whatever its size, for the logs to pass that time.
