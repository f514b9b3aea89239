# The slowest validator

With 29 validators out, a payment waits for the second slowest of the other 121. At full size that gave a p99 of 8 s, and about 90,000 payments a second of the 120,000 offered.

## The question, written before the run

No machine in that run was over 85% busy. A validator's own disk took 4 ms on average and its witness 24, though both write the same bytes, and on one machine they take alike.
Where do the other 20 ms go, and what gives out first in a validator whose host is short of time? That needs real lines between the two, so 16 validators run on eight machines, with three paused.
