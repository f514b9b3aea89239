# A till with no keeps

**The problem.** In format 1 a payment never expired, so only the till could decide whether it had come in time, and a till cannot tell a restart from
an old disk. It therefore had the validators record each decision as a *keep*, a second payment for every sale. That needed the spending key at
every till, cost a round trip (17 ms became 63 on a devnet), and two tills on one key could strand money.

**The decision.** The payer now sets a deadline, and the request's reference holds its dates and a keyed nonce. So "right" is a function of a
payment's terms and a secret. Paid needs only the payer's receipt. Expired is signed by a majority of the archives.

| Question | Options | Choice, and why |
|---|---|---|
| A till that has lost its disk opens a paid label again, and gets a new expiry and so a new reference | Say "open", and return the second payment; make every caller pass the expiry; search by label | Archives index a request's reference under its label. The first would show a customer a code for what they have paid, and later say "expired" of a paid order. The second breaks every existing script, so it is only an option. |
| Which of two right payments is the sale | The lowest id or timestamp; pin the first that is reported; the first held that has not gone back | The last. An order by id changes the answer whenever a duplicate comes, and timestamps differ between receipts. A pinned sale can be the very payment that another till returns. The cost: a till can call two payments of one order `paid`, the first of which has gone back, so a shop delivers once for each label. |
| How a terminal learns what has gone back | From the wallet, which it lacks; follow all of the account's outgoing payments; ask by payment | Ask by payment, 64 at a time, and not for a payment under 2 s old. Following costs an employer's whole history at each start. |
| How many archives to wait for | The first; all; a majority | A majority. The first may be the liar, and all includes one that hangs. |
| Slow archives | Searches that can be paused and resumed, as in format 1; double the patience | Doubling. It repeats some work, and is a few lines where the other was a hundred. |

**What was lost with the mirror, and won back.**

- *A wrong amount stayed* if a terminal had opened the request or the key's till had forgotten it, since the whole nonce covered the amount. Now its last seven letters
  do not. Forging those 35 bits only gets the forger's own money back, and a right payment still needs all 100, of which 65 depend on the amount. Paying back whatever merely looks like a request's
  reference was rejected: a shop with a new key would return all its old sales. The notes of unexplained references, and the restart of the pay-backs when one was opened, are gone.
- *A snapshot that reached no archive called a duplicate the sale,* though it had gone back. Now a payment from before the till's start is called the sale only once some archive has
  listed its pay-backs. `Takings` waits for that, and `wallet accept` says `doubtful` beside `pays_request`, which stays true since some right payment always stays. A stream that said `doubtful` would have lost sales,
  since its readers save the mark and go on. Ranking the payments by time, so that an old disk chooses as before, was rejected: a payment that came late would displace a sale that had been reported.
- *One flipped bit in SQLite's index made an order look unknown,* since only rows had checksums. A second index must now lack it too.

**Not done.** An order is still a file, with two syncs to open it and two to pay it, and `outcome` looks at that file every 50 ms. Neither was
measured in this change, and both will limit a busy shop.
