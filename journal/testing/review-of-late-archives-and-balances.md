# A review of the changes for late archives and undecided payments

A model that wrote none of them read the changes after `df7e9d70`, for about a quarter of an hour. Only the first finding and the SDK's failure were run. All else is from reading.

## One customer can stop every bank's balances

Since `ecc9267c`, an archive calls no feed fresh while it has open payments in more than 2,048 bundles (`MAX_BUNDLES` in `undecided.rs`). Its comment says that only an outage leaves so many.
But the count is of all banks together, and it includes payments that no missing log could confirm. A customer's splits beyond its quota [stay open for an hour](../bugs/R2-KC14-an-accounts-later-votes.md), and each can have two bundles.

We changed the black box's story of KC14, on a closed network of six validators with its lowered quota (`later_votes = 2048`). A customer of bank 0 gave each half of a split its own bundle, one to four validators and the other to two.
The operator of bank 1 then read an account that had nothing to do with them. No node was down. Each column is one run.

| The read came | `df7e9d70` | `3df8e2ff` |
|---|---|---|
| Before any split | 200 | 200 |
| 8 s after 600 splits | 200 | 200 |
| 8 s after 1,500 splits | 200 | **503 `catching_up`** |
| 20 s later | 200 | **503 `catching_up`** |

So a fault that held up only the cheat's own payments now reaches every bank. No answer is wrong. We did not wait for the hour to end, or try the default quota, which the cheat must first use up with some hundreds of thousands of splits.
The peak has 2,400 bundles a second, so by arithmetic the same happens with no cheat once the votes on a bundle are spread over a second.

| Fix | Why it was not made |
|---|---|
| Call the page fresh anyway | The wrong balance comes back. |
| A higher limit | The cheat only needs more splits, and each poll costs more. |
| Count for each bank | The cheat chooses its payees, and so the banks. |
| Have the writer keep the open payments by account, and name an account once, however many it has | This looks right, but it is neither small nor sure. |

## What else was read

| Change | Found |
|---|---|
| A delivery node's 202 (`48e868b0`) | No leak. Before the verdict, a revoked pass gets one empty page with its own cursor, and only for its own account. Any other answer waits for the verdict. Only refusals of passes are kept, and kept expiries are behind the door. |
| The lines to the archives (`eaa90337`, `8f5bac77`) | Each archive has its own line, so one that hangs holds up no majority, and payments take no line. One overdue call does close its line to all of that client's questions, for 10 to 20 s and later for up to two minutes. If a phone loses its connections to most archives at once, a repeated bill or a balance waits that long. The changelog said that only of tills. |
| Rust against the SDK | The rule and its figures are the same. But a call is overdue after its own patience, which for most Rust calls is 3 s, and for the SDK's is 10 s unless it names another. The SDK's line also counts any late failure that has no status as silence. |
| Undecided payments (`ecc9267c`) | No leak: only a bank's or a member's pass opens its feed, and a request for a pass waits for no payment. While a validator is out of reach, a customer can delay anyone's balance by splitting payments to that account. The reader then learns the date of a payment to itself. |
| An archive counts itself (`7574d0fb`) | No wrong answer. An archive on a backup is now ready sooner, which the changelog and the steps of recovery say. Two tests were reversed on purpose. |
| Cold storage's marker (`fee4d592`) | Any entry counts as the marker, and no stored format changed. So a folder in which `df7e9d70` has stored anything still opens. One that is still empty needs a file, as the steps of recovery say. |

## Changed tests

- **`a_payment_that_every_node_hides_comes_from_the_one_honest_archive` is less strict.** It used to pass only if the till read the honest archive within the test's patience, wherever that stood in the account's order. Now the honest one is first in turn, so a till that never read another archive after its start would pass.
  That follows the weaker F14. The case of the last turn is a second test, which takes three minutes. It was ignored by default, and now always runs.
- **The test of roles that expects two summonses for three is as exact as before, about a weaker rule.** The one that went is for a gap that the other node covers. Its checks of when a watch is abreast are unchanged. It does not try the new case of a gap at both nodes.

## Two failures under load

- **The SDK's "pays no bill twice from a copy of its journal" was the test's fault.** Its set-up counted the journal's lines, and a receipt that comes late adds a note of its debt and one of its time. With the gateway's answers delayed by 1.5 s, it failed with 9 lines for 6, and the process then hung.
  The count now leaves those two notes out, and still demands exactly the six others. It passes with the delay and without. The notes are older than these changes.
- **`the_next_allowance_is_fetched_beside…` was not reproduced.** It counted one question to the bank too many or too few. That question takes no line, and the test owes no archive anything unless a payment is late, so these changes are an unlikely cause.
  Two older things could be. A wallet gives its bank a fixed 3 s. And `finish_errands` saves the allowance only if the question was still open when it looked, while `close` does not wait for that write. Either makes the next launch ask again, which is harmless.
