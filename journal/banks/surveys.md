# Surveys without receipts

## The problem

Before it raises a floor, a bank asks every archive how far it holds a proof for each point of that line. At a sustained peak each of 14 million accounts has paid 36 times in 70 minutes, so an archive gets 3,300 surveys a second.
Each had it build two receipts, and an archive has built 2,800 a second. A bank also made at most 128 surveys a second, and watched at most 131,072 accounts. No run is long enough to show this, since the first survey comes after ten minutes.

We first blamed the receipts. But a survey also read the bundle of every payment above the floor from the journal, and that alone would take 13 cores.

## Options

| | |
|---|---|
| Survey only accounts with a dispute | A bank cannot see who has holes. Each validator's outage would leave up to 14 million for good. |
| Work it out from the ids that archives' feeds name | It needs no question. But the bank would have to save which payments are still unnamed, and a second rule would be needed for releases. |
| An index of confirmed ranges by payer | One more row for each payment, on the archive's busiest path. |
| **Answer from the payer's list, and read each bundle's verdicts once** | Chosen. It costs nothing until somebody asks. |

## The design

The bank takes the two runs that allow a floor from the payments that it has verified itself, so it needs no receipt. It asks about 1,024 accounts at once, and stops waiting once a majority holds everything.
An archive reads one range of its index for each account. It remembers which payments of a bundle are confirmed, in 9 bytes a bundle, and goes to the journal only for a point that some unconfirmed payment claims.

| 4.3 million payments of 120,000 accounts, in bundles of 120 with five stamps, all in the page cache; one run | CPU for each account | Cores at the peak, by arithmetic |
|---|---|---|
| From the journal, without the two receipts | 3,822 µs | 12.7 |
| From the index | 49 µs | 0.16 |

`a_survey_reads_one_row_for_each_payment_and_one_tally_for_each_bundle` and `a_thousand_accounts_share_each_question` count the work at both ends.

## What it leaves

- An index that is not in memory costs a read of the disk for each of its runs: some 30,000 a second with ten runs.
- A bank keeps about 300 bytes, by arithmetic, for each account that has paid since it started. After a restart, a floor rises only once its account has signed two more runs.
- Rows are found by a 64-bit tag of the account, and are not compared with their payments. Another account with the same tag could stand in only for a payment that the archive has never seen and the bank has a receipt for.
