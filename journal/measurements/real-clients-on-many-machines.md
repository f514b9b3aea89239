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

### The answer: the archives, and then the clients' machines

One run of `dca6f9b8`, for 20 s, was [a **collapse**](runs/real-clients/eleven-120000.json): 89,000 payments were confirmed in the second second and 53,000 in the last, and 40% had no receipt when the run ended. There was no violation and no wrong answer. One of the 70 client machines gave no report.
The lab itself worked: it opened 60,000 real tills and their phones in 88 s. The machines had IFMA, and were held for seven minutes, which is 119 core-hours.

| Role | Machines, cores | Its own cores | All busy cores | Withheld by the host: half, 90% |
|---|---|---|---|---|
| Phones and tills, at 1,700 a second | 70, 8 | 3.7 | 5.8 | 9%, 39% |
| Gateway, at 2,700 a second | 44, 4 | 1.0 | 2.4 | 6%, 26% |
| Archive | 3, 8 | 3.6 | 6.1 | 4%, 10% |
| Delivery node | 10, 6 | 1.5 | 2.7 | 16%, 47% |
| 15 banks | 10, 6 | 2.0 | 3.0 | 10%, 17% |
| A validator and a witness | 11, 8 | 1.9 | 3.0 | 9%, 28% |

- **The archives could not be reached.** Each had 15,000 connections open and its tunnel full, and had got only 27,000 questions about expiries, for over 100,000 unpaid requests. [Tills now ask through delivery nodes](../wallets/expiries-by-way-of-a-node.md).
- **Nearly every client machine that lost over 7% of its time to its host fell behind for good.** Those that lost under 5% had a p99 of 483 to 1,655 ms, while the gateways' own was 215. So a machine of eight cores should have at most 1,200 payments a second here.
- **Late phones made it worse.** They went straight to the validators and filled their places for strangers, and once the load had ended only 5,000 a second were confirmed.
- Validators and gateways had room throughout.

## The third question, written before the run

Does the whole scheme meet the brief: 150 validators at 20 to 80 ms, 150 banks, 60,000 real tills and real phones at 120,000 a second for a minute, at a p99 under 300 ms and within 1.5 times the floor? Does it with the nearest 29 paused, and after half of the validators were away for 10 s?

Since the last run, expiries go through delivery nodes, the clients take less CPU, validators write to followers less often, and a waiting wallet asks no archive. Only the full size shows them together: the slowest of 150 machines sets a quorum's pace, and the archives' load is the whole scheme's.
By the two runs above, the smallest layout is 150 machines of five cores for validators, 96 of eight for clients, 52 for gateways and 37 for the rest. That is 2,048 cores, which is also the most that can be had.

The floor goes first. If the peak fails, the faults run at half of it and are reported as that, since a fault on top of an overload shows nothing.

### The answer: no, and real clients never reached the peak

The programs were those of `ce2bb189`, and every machine had IFMA. The floor's p99 was 104 ms at the median of 32 senders, 86 at the best and 524 at the worst. It kept few machines busy, and said little about the hosts:
under the real runs they withheld 10 to 20% of the median machine's time, and 30 to 55% of the time of one machine in ten. Every run is here, in order.

| Clients | Offered; tills | Result |
|---|---|---|
| Real | 120,000; 60,000, opened within 20 s | **It never began.** After 110 s no client machine was ready. |
| Real | 120,000; 12,000, opened within 13 s | **It never began.** After 80 s, 7 of 96 were ready, and 26 had ended because a till could not reach its bank. |
| [Real](runs/real-clients/full-40000.json), for 20 s | 40,000; 6,000 | Every payment was confirmed, and the books balanced. The payer's p50 was 200 ms and its p99 **897**; on an open connection 173 and **705**. The tills' p50 was 222, but **3% of the payments had not reached their tills** when the run ended, and **only 7,284 of 37,532 unpaid requests had expired**. |
| [The lab's](runs/real-clients/full-120000-lab-clients.json), for 10 s | 120,000; 60,000 | The payer's p50 was 291 and its p99 **457**. The till's were 373 and **2,310**. |
| The same run's next 9 s, with the nearest 29 paused | | About 70,000 a second were confirmed. The payer's p50 was 1,303 and its p99 **11,272**. All were confirmed in the end, and the tills agreed. **The books were not judged,** since the banks answered `catching_up`. |

No run had a violation or a wrong answer. The real clients' runs with faults were not made, and neither was a run at half the peak: the two that never began had used the time.

**The archives gave out again, and once they do, the clients keep them down.** On a closed network a delivery node opens no stream and fetches no expiry until a majority of the archives has vouched for the till's pass, and it waits a second for that.
A till that a node has turned away goes to the archives, with a new connection to each. So a moment's lateness at the archives becomes their permanent overload.

| At one node | First run | Second run |
|---|---|---|
| Streams that tills asked of a delivery node; that it opened, banks' included | 406,684; 33 | 69,795; 262 |
| An archive's new connections | 95,322 | 241,160 |

At 40,000 a second, tills asked the nodes three times for each unpaid request, and an archive got 0.067 new connections a payment. Its tunnel was over 90% busy from the load's first seconds until ten seconds after its end, and its own queries' p99 was 3.9 s.
So [fetching expiries through the nodes](../wallets/expiries-by-way-of-a-node.md) did not cure this: its way out, straight to the archives, is the old overload. We did not find what made the archives late to begin with. Their hosts withheld 17% of their time.

The lab's set-up is part of the first two failures. It had just been made quicker: all phones make their first payments at the load's own pace, from a cold start, while the tills open. With tills opening over 60 s and fewer phones at once, the second question's run had begun without trouble.

**With the lab's clients the payer's wait is shorter than [at `71bb985d`](where-the-time-goes.md),** where p99 was 1,548 and 48,000 a second were confirmed with 29 paused. Those were other machines, with a far worse floor, so the code's share is not known.
A validator took 19.6 µs a payment and its machine was a third idle, but one in ten lost 29% or more to its host, and with 29 paused the slowest sets the pace.

The 335 machines were held for seventeen minutes, which is 596 core-hours. A quarter of that was their start.

### What to do next

1. **Keep tills from the archives while a node answers.** A till should go on asking its nodes, with growing pauses, and turn to the archives only at a bounded pace, such as its one visit a minute. A node that lies then costs an expiry time, so try the second node first.
2. **A node's own questions must come first at an archive,** and wait longer than a second. They are few, and every till depends on them.
3. **Let a stream open on a pass that is well signed** while its revocation is being asked about, and send nothing until that is answered. The till would then wait on its connection.
4. Show all three on one machine first, with an archive whose packets or cores are capped. The collapse needs only that the archives are the bottleneck.
5. Give the lab's set-up a ramp, open tills over a minute again, and have it print how far it has come, so that a set-up which has collapsed is ended in seconds.
6. Leave out the machines whose hosts withhold the most, by a test that keeps all of them busy at once. Over 256 machines, a first packet to a peer can be delayed by seconds, so touch every pair first.

## The fourth question, written before the run

Now that a delivery node waits for late archives and a till's visits to them are bounded, do three archives, twelve delivery nodes and 150 banks carry 60,000 real tills and 120,000 payments a second from real phones? If not, what gives out next?

One machine shows that the stampede is gone with 1,000 tills. It cannot hold 60,000, and has no network whose packets run out.
The fault did not depend on the number of validators, and what is left of the budget would pay for one short run with 150 and no second. So this has 11: 198 machines with 1,064 cores, of which the twelve slowest stay idle.
It is one run of 45 s, with the two nearest validators paused for the last 15. The machines are then given back, so that a second run can be afforded after the fixes.

### The answer: the stampede is gone, and the peak is still missed

The programs were those of `eaa90337`, with the lab's gentler set-up. No machine had IFMA. Every try is here, in order.

| Asked for | Phones | Result |
|---|---|---|
| 45 s | About 960,000 | **It never began.** After 110 s about three quarters of the phones had made their first payments. |
| 22 s, with thirteen more machines for banks | About 560,000 | **It never began.** After 110 s, 40 of the 96 client machines were ready, and the others nearly. |
| [10 s](runs/real-clients/eleven-120000-second.json), with no fault | 386,000 | It began after 94 s, and **collapsed.** 102,000 payments were confirmed in the best second and 44,000 in the tenth. **23% had no receipt** when the run ended. There was no violation and no wrong answer. The books were not judged, and the tills lacked 12% of what had been confirmed. |

**All three had 11 banks, and not the 150 of the question. That was my mistake.** The scenario gave a network as many banks as validators, and the earlier run with 11 had overridden that. So the largest bank had 30% of the customers, on one machine.
It took over 2,300 new connections a second throughout each set-up, which is all that a machine here can, and the load needed 3,600. I saw that the bank was the limit after the first try, but took it for one of 150, and so added machines that it could not use.
I had also not counted that the lab makes a new phone for each new allowance. The scenario now always has 150 banks. The tries took 231 core-hours, and with them went the second run.

**What the fix was for did not come back,** in three set-ups with 60,000 tills and under the overload:

| | Before, at `ce2bb189` | Now |
|---|---|---|
| Streams that delivery nodes opened in a set-up, of the 120,000 wanted | 33 at one node | Over 121,000 in all |
| Unpaid requests that expired | 7,284 of 37,532, at a third of the rate | 56,429 of 56,429, at a p99 of 3.8 s after their time |
| The p99 of an archive's queries | 3.9 s | 245 ms |

**What gives out next is that late phones make more work.** The gateways, whose limit here is new connections, took 3.4 of them for each payment. A late phone dials further gateways, asks for amendments and for the network's file, and then dials the validators.
The phones also ran out of open files towards the end. The payer's median was 309 ms in the first second and 856 in the fourth. The bank cannot explain that alone, since only 3% of the payments needed it, but its 62,000 errors added to the clients' work.

| Role | Machines, cores | All busy cores, with the tunnel | Withheld by the host: half, 90% |
|---|---|---|---|
| Phones and tills, at 1,250 a second | 96, 6 | 4.8 | 7%, 14% |
| Gateway, at 2,400 a second | 50, 4 | 2.9 | 10%, 15% |
| A validator and a witness | 11, 6 | 4.1 | 2%, 6% |
| Archive | 3, 8 | 5.7 | 2%, 13% |
| Delivery node | 12, 5 | 3.4 | 1%, 10% |

The layout had no slack: 2,400 a second is 96% of what a gateway's machine can take, so the first hedge overloads it. The next run needs 150 banks, 80 gateways, clients on eight cores, and [phones that stay cheap when late](../overload/late-wallets-multiply.md).
Choosing the quickest machines by three seconds of hashing was cheap, but predicted little: the hosts withheld 1% then, and up to 49% under the load.
