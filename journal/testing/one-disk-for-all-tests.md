# The tests' networks share one disk

## The problem

The whole test passed twice at `df7e9d70`, and then failed on the same machine with nothing else running. One end-to-end test and `tallyline migrate` ran out of their 120 s, and five of the black box's records were broken.

**The first guess was wrong.** It was that four lanes, each sized for all 32 cores, starved each other of CPU, perhaps while the host withheld time. But compiling took 128 s, against 125 s in an earlier run from nothing, and the nodes' own metrics in two broken records say this:

| A validator's mean time, in ms | `amendments` | `orders` |
|---|---|---|
| In its queue, waiting for a core | 1.2 | 2.4 |
| Checking a bundle | 0.8 | 1.6 |
| **From making an entry to its sync** | **63** | **265** |

Every validator and witness syncs its log several times a second, even when nothing is paid. The lanes began together: `rust` with 32 end-to-end networks, `closed` with 32 more, and the black box with five larger ones.
That is about a thousand threads that sync, and the recorders noted a load of 1,000 to 1,100, which counts threads that wait for a disk. The disk has a fixed capacity, so each further writer lengthens every sync:

| Processes that append and sync in a loop, for 2 s | 1 | 16 | 128 | 512 |
|---|---|---|---|---|
| Syncs a second | 235 | 4,200 | 11,300 | 8,600 |
| Each, in ms | 4 | 4 | 11 | 60 |

The runs that passed had the same overlap, so they were probably just on the other side of the limits. No record of them was kept.

## Each failure

To stand in for that disk, a preloaded library delayed each sync by 125 to 375 ms. The machine was busy with other work too.

| Failure | Cause |
|---|---|
| `migrate` took over 120 s | It makes 528 syncs in a row and takes 0.5 s of CPU, so it fails once a sync takes 227 ms. It took 2.3 to 2.8 s otherwise. |
| `a_running_bank_till_and_wallet_turn_to_an_added_archive` | It failed at the same line with the delay. The till's 120 s count from the test's start, and the three amendments had used them up before its second line was read. The wallet and the bank had turned to the new archive by then. It takes 19 s otherwise. |
| The five records | Their recorders fell 32 to 158 s behind, and gave up on their clients. Why a slow disk holds up the recorder itself was not traced. |
| "A deposit is in the log 0 times" | Nothing was lost. The recorder notes a deposit before it sends it. It gave up on its clients 0.12 s later, and has no answer from the bank. |
| `with_no_quorum_a_request_says_so_and_then_ends_as_its_payment_does`, in an earlier run | **A bug in the product,** below. It failed at the same line with the delay. |
| A validator's port was taken, in an earlier run | Not proved. See below. |

## Options

| Option | Verdict |
|---|---|
| Give each lane its own cores | It would cap the networks too, but only by the way, and a lane could not use idle cores. With 128 cores the fault would be back. |
| Put the networks in `/dev/shm` | 22 end-to-end tests took 26 s against 36, and 144 s of CPU against 184. But wallets and tills save by another path in memory, and a kill or a power cut would almost never fall between a write and its sync. The tests would show less. |
| Longer limits | The limits were right. |
| **Few networks at once** | Chosen. No test changes, and every sync is real. |

- The steps with many networks take turns in one lane: `blackbox`, `stories`, `end-to-end` and `closed`.
- A step runs at most ten Rust tests at once. So about 12 networks run where 70 did, beside the lighter tests of the step `rust`.
- The simulator's tests are a step of their own, at the lowest priority. They make no sync, and run while the black box records.
- The black box records three networks at once on 32 cores, where it recorded five. Its load comes on a schedule, so it cannot just take longer.

Cargo's unit graphs show that the steps have the same 117 test programs as `cargo test --workspace`, and that none compiles anything that `build` has not.

These were measured with `perf stat`, on eight cores of a machine with a load of 150 to 500, so the wall times are two or more times too long. Idle nodes go on working, so that raises the other figures too.

| | CPU, s | Syncs | Wall, s |
|---|---|---|---|
| The 401 end-to-end tests, eight at once | 4,622 | 1,030,000 | 1,331 |
| Recording `amendments` | 648 | 125,000 | 211 |
| The simulator's `load` | 1,606 | 0 | 489 |
| Its `seeds` | 623 | 0 | 690 |
| Its `relay` and `shops` | 241 | 0 | 141 |
| The step `rust`, ten tests at once | 1,004 | 225,000 | 683 |

**Cost.** The first lane is now the longest, at an estimated 21 minutes, where the longest took 19 to 20. The whole test had not been run with this schedule when this was written.

## A till blamed the archives for a long outage

An archive is not ready once it has had no quorum for 10 s. It then answered a question about an expiry only with `catching_up`, so every till said that too few archives had answered.
The test saw the true cause only if it asked within those 10 s. An archive that is behind and hears no quorum now refuses with `waits_for: "validators"`, which both tills already understood from closed networks.
One archive that is cut off says the same, but a till goes by the majority. A till does not search an archive that refuses so, and loses nothing by that, since the search would be refused too.

`in_a_long_outage_a_request_still_blames_the_validators` fails with the earlier program. With the delayed syncs, the old test now passes in 260 s.

## The port

It was one port in the middle of a claimed block, so no other devnet had the block. But a devnet looked for free ports by listening on each, and a child that another thread is starting holds a copy of every socket until it has loaded its program.
In a trial with eight threads that start children, 169 of 43,584 ports were still taken after their probe, for up to 97 ms. The failure needs a second or more, which was not seen, and I found no other candidate.
The probe now binds without listening, and a node can listen beside a copy of that. One test also left its devnet's ports unclaimed while that was stopped, and now holds them.

## Tests that still depend on time

In the run of 401 above, 399 passed. The two that failed, and the others here, are unchanged. I read the sleeps that the last 300 commits added to tests. Most are followed by a check that nothing has happened, which a slow machine passes.

| Test | What it needs |
|---|---|
| `every_validator_changes_its_key_under_load`, which failed, and any other that reads `Background::events` late | All of the test within 120 s, since that limit counts from the call, and not just the waiting. |
| `no_device_calls_a_bill_unpaid_that_is_live_or_may_be_paid`, which failed | By its nodes' logs and by reading, its commands within 10 s of the kill, after which no archive shows a wallet's payments. |
| The SDK's "fetches the next allowance beside a payment that leaves less than it takes" | A request to the bank within 2 s. |
| `reads_that_come_together_share_a_poll_and_one_that_wants_no_poll_causes_none` | The bank's earlier polls to arrive within 1 s. |
| The SDK's "pays no bill twice from a copy of its journal from any moment of a run" | Exactly six lines in the journal. Someone else saw eight at a load of 180, probably since a payment was late. That was not traced. |
| `the_next_allowance_is_fetched_beside_a_payment_that_leaves_less_than_it_takes` | Someone else saw it make one more request to the bank at a load of 500. That was not traced. |
