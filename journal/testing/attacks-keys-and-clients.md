# Attacks on new keys, floors and the faster clients

A model that wrote none of the changes after `a6ac7ed7` read their diffs, and then tried them on real processes: six validators, on a machine too busy to judge times.
The last runs on real processes predate `d78abe54`.

## Faults

All were in the amendments for keys and nodes. The first was found by reading, and the others were reproduced, and run again after their fixes.

| Fault | Now |
|---|---|
| A stranger could learn what any account had spent. A payment with an unknown term and an unknown payee's bank was refused for the second reason, so the validator looked at the account. | Fixed |
| `settle --until` gave two hashes for one statement, according to which of a validator's keys had signed the source's seals. | Fixed |
| Banks and delivery nodes went on showing fresh passes to a removed node. Those opened every feed. | Fixed. `pay` still shows it the account's own pass, which the README lists. |
| A bank whose key had ended said that it was ready. | Fixed |
| An offline audit called a record of an unknown term changed. | Fixed |
| An archive could not repair a record from a copy that another key had signed, since that was two bytes longer or shorter. | Fixed, up to term 191 |

The journal now keeps a record's term in the entry's first byte. Spare bits of the length would have held more terms, but the search for the end of damage relies on few lengths being possible.
My first reproduction was a poor one: it also destroyed entries that no peer can give, so the alarm stayed with the fix too. With only records destroyed, it stayed without the fix and cleared with it.

## What held

| Tried | Seen |
|---|---|
| All six validators change keys at 1,000 payments a second, on a closed network that prunes. During the publications a validator, a witness, both, or one of each other node is dead, and two disks are lost. Then an archive is replaced, and a gateway removed. | In each of two runs all 64,369 honest payments were confirmed, and all 114 rivals that came 25 s late died. There was no evidence, the statements checked, and wallets with the founding file paid. |
| Both banks' keys end at once, on a closed network | The bill that had failed was paid once after the restart, and a running till showed it. |
| 16,964 accounts, written by `a6ac7ed7` with checkpoints every 2 MiB, opened by the table of rows | None of 40,000 rivals was confirmed. |
| Floors that rise after 2 s, three devices with one key, and validators, banks and archives killed, some archives emptied | 491 bills were paid once each. A backup from below the floor found its receipt. |
| A file of a million bills. The payer is killed seven times and put back from a copy, the till is killed 57 times, and nodes fail meanwhile. | Each was paid once and shown once, and both balances were exact. Running the file again took 20 s. In an earlier run the till was killed every 2 s to the end, and had shown 941,621, none twice, when the wait ran out. |
| The SDK with every gateway dead or frozen, and one archive paused, dead or refilling | Each single payment took under a second. With the gateways and two of three archives frozen, two of six took 4.8 s. |
| The whole scheme, closed, with deadlines of 5 s, an outage of 7 s, and faults of every other role | There was no violation, every payment ended, the tills agreed and the books balanced. A first attempt did not start: nodes exited at once, and their logs were not kept. |
| Four gateways with one key flood validators that share one core, beside an honest gateway | At 800 a second the honest p99 was 200 ms (212 before shares followed queues), and at 2,500 it was 348 (272). |

Two weaknesses are as old as `a6ac7ed7`, and were not fixed then:

- That last run needed `verify_threads = 1`. Validators that had sized their threads for 15 cores, and were then confined to one, starved the honest gateway under both versions. Presumably batches that have begun are beyond the fair queue.
  Since then a validator counts its cores twice a second, and runs no more batches than that. A test asserts the count, and the flood was not repeated.
- An SDK wallet reads about 100 receipts a second of what another device has paid. With 4,000 to read, new bills failed with `not_signed` after 30 s, and the next attempt paid them. That was [fixed later](../bugs/N-wallet-long-history-fails-a-bill.md).

A lying archive and a flood were not tried against the archives' payment routes, and nor were paged holes across the change of table.

## Changed tests

| Test | Verdict |
|---|---|
| `a_recheck_names…` kills three archives, not two (`f742eaf6`) | As strict. Its set-up needs every archive away, and no assertion changed. |
| The archive's count of OpenAPI paths | **Failed.** Two changes each raised it by one, and their merge raised it once. Corrected. |
| `a_lone_payment_whose_gateway_hangs…` got a frozen gateway, after it had failed with one that withholds | **Weaker.** That case is back as a known miss, of 4.2 s, and is in the README. |
| `a_courier_leaves_a_gateway_that_hangs…` got a limit that follows the path, after it had taken 1,008 ms | **Weaker.** It holds a lying gateway to the promised 600 ms, but no longer a payment to its second. |
| The SDK's delivery tests allow 10 s in CI | **Weaker in CI.** The second is judged by `typescript/sdk-timed`. |
| `no_plot_breaks_a_promise` searches beyond seed 60 for a device that is refused for holes | Acceptable. Every earlier seed is still judged, and the case must still occur. |
| The lab's stand-alone wallets have more sockets, and the delivery benchmark more addresses and quicker banks | Acceptable, since real devices share no sockets or ports. Both changed after a miss, so figures from before do not compare. |
| A bank's credits while every node hangs: new, and ignored | `local/delivery` is to cover it. |
| The black box's heavy judge, as `check/bulk` | Compared check by check, and as strict. |
| Floors, surveys, slices, the busy shop, the SDK's deadline, the doors, the lab's shared checks, the relay's redial, the forged allowance, the vectors, and the simulator's judge for terms | As strict, for the rules as they now are |
| The black box dates a hosted node's return by its host's schedule | Acceptable. An absence is now the time for which the node was down. |
| The simulator's overload through edges, and its slow quorum | Stricter |
