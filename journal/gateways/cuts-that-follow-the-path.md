# The wait for a cut follows the time that bundles take

It changes one rule of [Fewer bundles before fewer payments](self-clocking.md).

**Problem.** A gateway with fewer than 2,700 payments a second cut a bundle every 24 ms. That suits validators that are 80 ms away. With six on one machine, at 10,000 a second through
two gateways, `bench/stages.py` showed a bundle waiting 11 ms for its cut and 7 for its votes.

**The rule.** A small bundle's price is a third of the time that bundles have lately taken to get their proofs. It is at most what it was, and at least the gateway's share of the network's 2,000 bundles a second.
So about three are under way, and they grow by themselves when the validators get busy. From 72 ms on nothing has changed. Only proofs are timed, so liars cannot make a gateway cut more.

## Options

On 32 EPYC cores without IFMA, one run of 8 s each. Cells are the payer's p50 and p99 in ms, and then the mean wait for the cut and for packing.

| The price is | 6 validators, 60,000 a second | 11, at 30,000, two paused | 150, at 1,000 |
|---|---|---|---|
| 24 ms, as before | 68, 151; 5.9 + 9.0 | 45, 99; 5.8 + 5.4 | 68, 121; 20.5 + 1.2 |
| A quarter of the time | 69, 152; 6.4 + 8.8 | 44, 87; 4.1 + 4.3 | 66, 108; 8.2 + 0.9 |
| An eighth | 122, 218; 6.1 + 12.0 | 48, 138; 1.8 + 3.3 | |

All three cases keep that machine about 80% busy, so what smaller bundles save in waiting they lose in queues for the cores. An eighth cost each gateway a quarter more CPU with 11 validators.
With 150, a quarter cost each gateway 948 µs a payment against 622, and each validator 112 against 105. The gain is on machines with time to spare.

A price in proportion to the number of validators was not built. It would be as cheap for six distant validators as for six near ones, and would not give way on a busy machine.

## Wrong guesses

- The bucket was kept as the time at which it would be full. When the price fell, that made the next cut later, and a simulated stream's last payments waited 1 ms too long. It is now the time from which a cut is affordable.
- A quarter was the first choice. It also changed the cadence at 80 ms, by a tenth, which gains 2 ms there and costs readers and archives a tenth more bundles.
  One simulated test then failed, in which edges send nothing twice during a stall of 300 ms. That was not traced, so that test has little margin.
- Keeping the bucket in the new way also moved a bundler's first cuts after it begins to serve edges. `so_they_do_through_uneven_edges` then failed on its own seed, with 1,432 ms, and passed on two others, with under 700.
  Its median just after the outage is about 500 ms, which is the age at which wallets send second copies, and in the failing run 15% of that second's checks were of such copies.
  It passed again, unchanged, once validators' larger batches had been taken back and gateways held payments through an outage. Which of the two did that is not known.
