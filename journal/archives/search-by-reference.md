# Finding payments by reference

A merchant knows an order's number, and wants its payment. The archive could find a payment only by id, payer or payee.

## Options

| Option | |
|---|---|
| Filter the payee's history | No new rows, but a busy merchant is paid thousands of times a second, so an old order takes millions of reads. Not built. |
| A row for every copy of every payment with a reference | Finds pending payments too. But a payer or a liar can make any number of copies for nothing, and so bury a reference. Not built. |
| A row for each *confirmed* payment with a reference. Chosen | One row for a payment, written with its outcome, and read by the code that lists a payee's history. |

A payment that is not confirmed is found by its id, or in its payer's history. Anyone can still pay with someone else's reference, so the answer is paged and names each payee.

## What it costs

2.1 million payments went through the index alone, in three checkpoints, five times each way in turn. These are medians of the thread's CPU time, on a busy machine.

| ns a payment | No reference | Each with its own 35 bytes |
|---|---|---|
| On the writer's thread | 846 | 1,003 |
| In the checkpoint | 355 | 475 |

That is 0.03 of a core at 120,000 a second, if every payment has a reference. Merges were not counted. In the whole benchmark at 40,000 a second (`REFERENCES=1`), the index grew from 106 and
109 bytes a payment to 129 and 138, and the CPU time was lost in the noise: 33.6 and 28.5 µs a payment without references, and 29.2 and 26.2 with them.
