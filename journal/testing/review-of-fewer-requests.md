# A review of the changes that cut clients' requests

A model that wrote none of it read the changes from `1365d217` to `3d0c9820` for wrong answers, lost money, lost data and leaks. It ran two small experiments and the Rust till's tests of requests, and no network.
So "nothing found" below means only that reading found nothing. The lab, the relay, the simulator, the courier's dialling, and most tests were not read.

## Confirmed

**A paid label opened as unpaid. Fixed.** A Rust till tells its orders of every taking, and then [asks the archives nothing](../wallets/a-sale-asks-nothing.md). It ignored damage while telling, and counted those takings as told.
One error advises removing `orders/commits` and opening the labels again, and names no restart. After that the till was abreast with orders that lacked its sales, and would have saved its mark past them after 1,024 takings.
Now a till whose orders have missed a taking is not abreast, and saves no mark, until its next start. Telling again while it runs would restore its speed sooner, but needs a retry for a case that an operator is already attending to.
The test is `a_till_whose_orders_are_mended_while_it_runs_does_not_open_a_paid_label_again`, which failed before the change.

**One lying gateway can keep a payment from the archives. Not fixed, and it costs only time.** The manual said that this took two liars, and 30 s at most. The SDK's `Copies` was given two mock gateways and a sound archive, and the second gateway always answered `busy` for 30 s.

| The first gateway | The archive was first asked after |
|---|---|
| Hangs | 30.0 s |
| Refuses connections | 42.3 s |

The earlier rule relied on gateways for 2.2 s. The manual and the changelog now give this limit. Rust has the same rule, and was not run.
A gateway that [holds a payment](../overload/holding.md) is silent, so a wallet cannot tell it from one that hangs. With three or more gateways, the excuse could require two that answer. A lost connection could also count as a doubt, at the price of a crowd at the archives when a gateway dies in an outage. Neither was tried.

**The documents.** Promise F23 had come to say that every `returned` holds from when its caller asked. By the code that is true only of a sale's. A backlog's takings share a survey for a second, in the SDK as in Rust, and Rust judges takings ahead. F23 now says so.
The changelog did not name the changes to D57 and F8, and the limit of 900 payments a second had slipped to the wrong sentence.

## Read, with nothing found

| Change | Why it seems to hold |
|---|---|
| Known allowances, and the later keys' batch | The fingerprint covers the bank's key, the account, the format and the signature. A hit skips only the signature, so suspension, an unknown key and the terms are still checked. A refused payment adds nothing, and a failed batch is checked again bundle by bundle. |
| The witness's shorthand | A body that comes out otherwise fails a checksum, and the witness refuses the entry. |
| Periods | A file is removed only after its period has been compared entry by entry, synced and read back. |
| Dated cursors | A contested cancel that is skipped pays nobody. It can only delay a release, which the other archives and the wallet also give the bank. A transfer holds the date back until it is confirmed or dead. |
| Audits | Signatures are skipped only for records that the same process checked as it wrote them, and the hashes still lead to a checked seal. |
| Brief expiries | An archive runs the whole rule before it drops the heads, and any payment for the label and amount prevents that. |
| New phones, and handing in only on doubt | A wallet still signs only at the end of what it has proved. A payment that it overlooks is a rival of the new one, so no bill is paid twice. |
| Passes in batches | Each pass has its own majority, and a missing answer counts as unknown. |
| A bank's tokens | Each guarded route and each line of a bulk order has a scope. |
| A bank's backup | The catalogue is authenticated, and the pieces are named by their hashes. The indexes are taken before the journal. |

## Only suspected

- The first line of `bank.token` may be any text. A note there without `#`, in a file that was meant to be emptied, is a token for everything.
- The SDK's journal now writes many lines at once. A file system that saves a later page without an earlier one would leave a journal that is refused as damaged. A long line had that risk before.
- `snapshot_of_orders`, in the Rust till's tests, may roll nothing back while SQLite's log is still there. Our first test kept the newer count of commits beside such a rollback, and the till saw no loss. The rolled-back half of `a_till_whose_orders_are_lost_or_rolled_back_does_not_open_a_paid_label_again` may then show nothing.
- A restored bank that cannot open its index of statements backs up without it. Three backups later it deletes those pieces, though it may not have fetched them.
