# Real clients on many machines

## The first question, written before the run

With 150 validators at round trips of 20 to 80 ms, how many of the product's own payments can one machine of each role carry, and which role gives out first?

One machine stops at 600 a second with 150 validators. There a bundle holds a few payments, so nearly all of each role's cost is for the bundle, and no product of those figures says what 120,000 a second need.
It also has no network: a new TLS connection for each payment is some fifteen packets, which loopback carries for nothing. A full-size run that is sized by such guesses would be wasted.

The smallest layout that answers it is an eighth of the clients and gateways, with all 150 validators crowded onto 18 machines, at 8,000 to 20,000 a second: 42 machines of eight cores.

### The answer: the clients give out first, and then the tunnels

One run of `82b76446` at 8,000 a second for 15 s was enough, so the higher rates were not run. The machines were EPYCs with IFMA, at round trips of 20, 50 and 80 ms, with 150 banks and 7,500 tills. [The report](runs/real-clients/eighth-8000.json) is a **failure**.

| Role | Machines | Payments a second for each | Its own cores | All busy cores, with the tunnel |
|---|---|---|---|---|
| Phones and tills | 8 | 1,000 | 4.2 | 5.1 |
| Gateway | 4 | 2,000 | 1.7 | 3.3 |
| Archive | 3 | 8,000 | 2.6 | 4.3 |
| Delivery node | 2 | 8,000 | 1.0 | 1.7 |
| 25 banks | 6 | | 2.3 | 2.8 |
| Eight validators and witnesses | 18 | 8,000 | 3.5 | 4.4 |

- **Six of the eight client machines had a p99 of 285 to 334 ms for the payer, and 289 to 356 for the till.** The gateways' own p99 for a bundle was 189, so about 100 ms were spent in the clients and their handshakes.
- **The machine whose host withheld 62% of its time collapsed,** and 12,520 payments had no receipt when the run ended. So the books and tills did not agree. There was no violation and no wrong answer. The other, which was 90% busy, had a p99 of 4.8 s.
- **The clients take 4.2 ms a payment with 150 validators,** so the peak would keep 600 cores busy. With room for starved hosts, and the servers beside them, that is more than the 2,048 that can be had.
- **A machine's tunnel has one thread,** and that was 80% busy at a gateway and at an archive. So a gateway takes about 2,500 new connections a second here, whatever its cores, and the peak needs 48.

The settings of `deploy/sysctl` were not installed, by an oversight. The machines were held for four and a half minutes, which is 25 core-hours.

## The second question, written before the run

Do three archives, the delivery nodes, 150 banks and the lab itself carry 120,000 payments a second from real phones to 60,000 real tills? If not, which gives out first?

An archive is asked about expiries, passes and surveys by every till and bank, so its load grows with the whole scheme and no slice shows it. Nor has the lab ever opened over 7,500 real tills or 70,000 phones.
None of that depends on the number of validators, and 150 would double the machines. So this run has 11, and finds what would otherwise spoil a run at full size: 150 machines, with 990 cores.
