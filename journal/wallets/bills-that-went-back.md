# A repeated bill is paid only if its payment has not gone back

## The problem

Alice pays an address that is not open yet, and its bank pays that back. The account is opened, and she pays the bill again. `pay`, `wallet serve` and the SDK all answered with the first receipt, and the payee had nothing.
Only the batch asked whether a payment had gone back.

## The rule

An answer that rests on a payment which this call did not sign passes through one check: `Wallet::not_kept` in Rust, and `#ensureKept` in the SDK. If receipts show that all of it went back, the call fails with `returned`.

| Question | Options | Choice |
|---|---|---|
| Pay again, or fail? | Paying again would undo a payee's deliberate refund at the next retry of a script. | Fail. A new reference is how a payer asks. |
| In the payer's state machine, or in its shell? | The state machine asks once for each bill. A batch that is run again has up to a million, which one list of the account's incoming payments settles together. | The shell, where one function takes a set. |
| What if too few archives answer? | The batch said `confirmed`, with a warning. That is a wrong answer whenever the payment has gone back, and programs read no warnings. | `unknown`, with the payment's id. |
| May a payment that was pending when the call began skip the check? | Its receipt's timestamp could show that it became final only now. But that compares two clocks, and a slow one would let an old payment pass. | No. |

My first version said `returned` as soon as the payment had gone back. A tester paid 100, had it refunded, paid the bill with 90, and repeated the 100: the wallet advised a new reference for a bill that was paid.
So before it says `returned`, a wallet now reads what its other devices have paid, and names such a payment with `reference_taken`.

It also gave up after one question, so a bill that was repeated just after the archives had restarted was `unknown`. It now asks for as long as the wallet's patience lasts.

The cost is that a *repeated* bill needs a majority of the archives, where it needed none. A first payment still needs none, and the receipt of a payment can still be had by its id with no archive.
Where the archives have lost the time of a payment, nobody can ever rule out a pay-back, so its bill stays `unknown`. An end-to-end test that repeated a bill with every archive frozen now expects `unknown` with the same id. The payer's bank could have stood in, since a pay-back raises its limit, but with the archives away it says itself that it may lack credits.
Five tests against scripted archives had to be given the route that lists pay-backs.

A bill with no reference is not checked, since it names no bill: its retry only finishes what the first call began. Nor does a partial pay-back count, since the payee then still has some of the money.
At most 16 repeated bills ask at once. Otherwise thousands would queue at the archives, and each would use up its patience there.

Archives give no fresh list of incoming payments, so a batch could take the word of archives that were cut off. Each is now first asked for a fresh list of outgoing payments that is known to be empty, and counts only if it gives one.
That still misses a pay-back whose votes are just coming in. The run that makes a payment does not wait for such a pay-back either.
