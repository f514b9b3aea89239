# Hedges that made the overload

Superseded by [One design for overload](overload.md). The finding stands, but the rules that held hedges back are gone.

## The problem

With 29 of 150 frozen at the peak, runs of the same code six minutes apart gave a p99 of 449 ms and of 32 s. The blame went to
machines that their hosts starved, and [the model](sparing-slow-validators.md), whose slow validators were evenly slow, showed nothing
wrong. But the records held a clue. Even the best run had 346,000 hedges, a tenth of what was sent during the freeze, though only
one gateway died and its payments needed none. In the worst, one gateway fetched 4,236 earlier bodies for 4,792 bundles.

So the model (`crates/sim/tests/stalls`) was given machines that *stutter*: each holds two validators, and stands still a quarter of the time, at random.
It then collapsed just as the real runs had, with validators that had enough capacity between them.

When the quorum stalls, every gateway falls silent. When it resumes, some gateway answers a few milliseconds before the others, which a
courier took as proof that its own was at fault, and it hedged all that it had. The copies went to the very validators that were
catching up. The next stall began with a queue, and so on.

## Options

120,000 a second for 9 s through 16 gateways, with nine of ten live validators needed. Cells are the p99 in ms for three seeds.

| | Four at 120% of the load, stalls up to 60 ms | Four at 140%, up to 200 ms | Six at 125%, up to 150 ms, witnesses 60 ms away |
|---|---|---|---|
| As it was | 955, 1,294, 1,778 | 2,592, 5,892, 5,543 | 1,364, 902, 1,968 |
| No hedges at all, as a bound | 247, 211, 256 | 386, 451, 1,091 | 695, 548, 1,290 |
| No hedges, and traffic never moves | 229, 202, 242 | 331, 381, 729 | 482, 509, 1,288 |
| Learn from needless hedges | 254, 210, 253 | 395, 470, 1,051 | 897, 568, 4,081 |
| **The same, with [seals paced](../validators/seals-in-flight.md)** | 254, 210, 253 | 395, 470, 1,051 | 430, 468, 1,421 |
| Also keep new traffic in place meanwhile, and call slower routes prompt | 253, 212, 260 | 381, 428, 1,310 | 407, 453, 1,069 |

In the first column hedges fell from 149,000–197,000 to 1,500–2,600.

The rule is TCP's answer to spurious timeouts. A hedge is *needless* if the first copy still wins the race, since then the delay lay
behind the gateways. For the next 3 to 6 s, a payment must wait half as long again as that one did before it is hedged. The 40 scouts a
second go as before, and they keep the lesson fresh at almost no cost. A wallet with one payment is always its own scout, so for it nothing changes.

The wait never exceeds 500 ms, whatever was learnt, because a gateway can teach it on purpose and then freeze. The price is the third seed of the last
column: once receipts really take longer than that, hedges come back, and it was worse than before until seals were paced.

The last row gained too little for two more rules, and would leave new payments on a frozen gateway for longer. A smaller budget for hedges was not
tried: needless ones would spend it, and leave none for the gateway that really stops.

## With real processes

Eleven validators, one frozen and two pairs stuttering, and eight gateways. `4ef185d` and `59f98cd` were run alternately, and the second also has [paced seals](../validators/seals-in-flight.md).
The narrow links are those into the four that stutter (`bench/narrow-links.sh`, last in commit `53a01c0`), on a shared machine at 30,000 a second, which needs about 58 Mbit/s. Cells are p99 in ms.

| | Before | After | Hedges before | After |
|---|---|---|---|---|
| Wide links, 34,000 a second, on a quiet machine without IFMA | 317, 260, 264 | 261, 259, 253 | 43,000–53,000 | 330–770 |
| 58 Mbit/s | 285, 291, 586, 303 | 228, 196, 203, 214 | 32,791–38,749 | 101–1,070 |
| **54 Mbit/s** | 8,225, 7,111, 6,160 | 216, 232, 236 | 14,076–24,666 | 325–1,405 |
| 50 Mbit/s | 6,455, 6,783, 7,668 | 4,588, 4,456, 4,555 | 8,500–15,000 | 430–4,900 |

The model charges a copy as much as a new payment. That is true of a validator that is short of network, as the starved machines were, but not of one that is short of CPU, which
[checks no copy twice](../validators/validator-cpu.md). So with wide links the hedges went and little else changed. At 50 Mbit/s both are overloaded. The gain is the band between, where there was enough and the hedges spent it.

On [separate machines](../measurements/faults-at-the-peak.md#29-validators), with 29 validators at the peak and five frozen, hedges fell from 45,000–68,000 to 545–2,897.
Those machines were not short of anything, and p99 hardly moved: 177 to 198 ms before, and 157 to 184 after.

## Wrong guesses

With 150 gateways *and* three validators at 75% of the load, the model still collapses: p99 is 3.3 s, against 759 ms with no hedges and 357 ms if traffic
never moves either. **This is not fixed.** There the hedges win, so nothing is learnt. Validators serve gateways in turn, so a copy sent by a quiet gateway jumps the queue.

- Serving the oldest bundle first should have taken that prize away. It gave 3.8 s, and 2.0 s even with no hedges. The likely reason is that turns are also what
  shows each relay a queue in proportion to its own sending, which sparing relies on.
- A small gateway judges a validator's speed from two or three bundles, so that looked like noise. Judging from eight gave 5.2 s.

One thing was simply wrong with 150 gateways. A payment waits up to 75 ms for its bundle there, and that counted towards the 250 ms after which its gateway
is called slow. Healthy receipts took 230 to 265 ms on the real machines. The limit now allows for the wait.
