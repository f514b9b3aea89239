# Real clients on many machines

## The first question, written before the run

With 150 validators at round trips of 20 to 80 ms, how many of the product's own payments can one machine of each role carry, and which role gives out first?

One machine stops at 600 a second with 150 validators. There a bundle holds a few payments, so nearly all of each role's cost is for the bundle, and no product of those figures says what 120,000 a second need.
It also has no network: a new TLS connection for each payment is some fifteen packets, which loopback carries for nothing. A full-size run that is sized by such guesses would be wasted.

The smallest layout that answers it is an eighth of the clients and gateways, with all 150 validators crowded onto 18 machines, at 8,000 to 20,000 a second: 42 machines of eight cores.
