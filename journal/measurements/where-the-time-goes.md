# Where a payment's time goes at full size

**The question, written before the run.** With 150 validators at round trips of 20 to 80 ms, 150 banks and 60,000 tills, at 120,000 payments a second, where do the
milliseconds between the round trip and the payer's p99 go? Do the machines compute, send, sync or wait, and why are the slowest validators slowest, with no fault and with the nearest 29 paused?

One machine cannot say. Its 32 cores carry 150 validators at about 5,000 payments a second, with no distance and no line between a validator and its witness,
and the earlier runs at full size kept only means, which cannot tell a busy machine from a starved one. The layout is the last one that met the aim, so that the two compare:
no smaller one has 150 validators with a machine each. The product's own wallets are left out, since one machine already shows that they stop near 500 a second.
