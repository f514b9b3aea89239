# Ending a backlog by the bundle

`tallyline-lab overdue` lets a few validators stamp a million payments during an outage, and nobody sends them again. Archives ended about 4,000 a second.
Each payment was reviewed three or four times, and each review spent 40 µs of the one writer thread on looking up its copies and rivals.

## The change

A *lot* is the payments of one bundle that have the same votes in it. It is driven to its end from that tally alone, with one message for each step.
That is safe whatever its payments' copies and rivals are, since validators check a proposal's support. Only at the end is each payment looked up, on all cores, and one journal entry reports them.
A payment with another copy or a rival, and a lot that gets no further in 4 s, go to the ordinary review. So lots add a shortcut, and no rule.

All three archives used to send everything. Each lot now belongs to one, and the others take it up once they have none of their own.

## Rejected

Validators could skip the payers' signatures in a proposal, since its support shows that an honest validator has checked them. That would save about a third of their work here. But it is a second way for a payment to become valid, in the code where a mistake costs most.

## Limits

- A lying validator that votes differently on each payment of a bundle breaks up its lot. Those payments end at the old rate.
- What at most β logs hold is read at [256 KiB a second for each](../readers/paces-and-budgets.md), which is under 1,000 payments. With `--stampers 1` a million would take over 20 minutes. Gateways pass on little without a quorum, so only the lab has done this.

## On quiet cores

With all 32 cores, a million that die ended at 31,000 a second, where 16 busy ones had given 24,000. That machine confirms at least 120,000, so the aim of half is still missed.

Splits at 150 validators ended within 822, 467 and 451 ms there. On starved cores, six of nine runs had taken 2,021 to 2,216 ms, with an honest payment's p99 over a second.
