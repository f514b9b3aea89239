# A busy reader, and the work that can wait

## The problem

At full size, 29 liars hid their logs for 10 s and then forked. Payers' p99 was 283 ms and payees' 1,548. The payees' own records show when: their medians were 200 to 280 ms
while the logs were hidden, and 1.0 to 1.3 s from two seconds after they came back. Even the quickest hundredth then took about a second, and past-perfection lagged by 3.2 s, which is
how long a reader that is behind waits before it checks signatures itself. So the whole reader was behind, and not some payments.

`examples/peak` had never shown this, because it had CPU to spare. Its `core` mode can now make each turn take a multiple of its CPU time. On a core that only just keeps up, it
shows the same plateau. Three kinds of work that confirm nothing were limited by the second, or not at all, and so grew with the length of a turn:

- **Trailing logs** were each read at five times their usual rate, however busy the reader was.
- **Narrowing** was part of every review, and each late log made every bundle due again.
- **Signatures** of a bundle with few stamps were checked after 100 ms. Once turns take that long, ordinary bundles qualify.

## What was changed

All three are now measured against the turn. A reader with time to spare takes 500 turns a second and does them as before. A busy one takes few.

| Work | Rule | What went |
|---|---|---|
| A log that a quorum can do without | In each turn it may supply what the needed logs did, and two records more (`follow/pace.rs`). Logs that a quorum needs set that figure, so they are read flat out. | A token bucket for each log, and its exemption while catching up |
| Narrowing | A turn in which fewer than 24 bundles came makes up the number. | |
| Checking signatures | The wait is 100 ms, and as much again for every 24 bundles in the turn, up to 3 s. | |

## Figures

`peak core 22 29-hiding SLOWDOWN`, with the scenario's double spends added for both versions. The machine was shared, with a load average of 60 to 80, and a core's speed swung by half from second to second.
In plain runs, that swing decided the result. So for this table each turn's CPU time was divided by that of a fixed batch of signature checks, timed every 20 ms. One run each.

| Slowdown | 1.8 | 1.9 | 2.0 | 2.1 |
|---|---|---|---|---|
| p99 before, ms | 3,577 | 4,102 | 4,554 | 5,537 |
| p99 after, ms | 133 | 126 | 137 | 144 |

In another series, with only the first two rules, p99 was 146 against 2,546 at 1.85, but 1,258 to 3,256 from 1.95 on. Up to 1.75 both versions gave 120 to 140. With no fault they use the same CPU.
The benchmark's payments have false signatures, so one that is checked is never confirmed and convicts its voters, which makes a collapse worse than it would be. **Nothing was run on separate machines.**

**The cost:** a busy reader takes longer over a trailing log, and so over a payment that needs one of its votes. The slowest double spend took 6.5 to 7.2 s, where an idle reader takes 5.1.

## A paused reader

Tracing the end of a catch-up showed most logs standing still for up to 2 s. A validator ends its stream when it prunes what it was about to send. If an archive had supplied that part already,
the reader saw nothing missing, and asked again only after 3 s of silence. It now asks at once. After a pause of 30 s, with validators that keep 10 s, it is level in 8.3 s where it took 10.6 (virtual time).

That does not mend the 20 s at full size. That reader gained 2.5 s of log a second throughout, on 1.9 cores, where 3 are needed. On one slow core the two versions took 25 to 32 s, and neither was consistently quicker. Fetching bodies
1 s ahead, in place of half a second, changed nothing (8.5 and 10.2 s, against 8.5 and 9.9, at two speeds), and was not kept. The profile is flat: about half is hashing and signatures.

## Reviews

A bundle used to be reviewed after as long as it had been known, up to 2 s, so a death could be reported 2 s late. That timer is gone. A bundle is reviewed 250 ms after it gains votes, in the same
round as any bundle in which one of its unconfirmed payers has gained votes, and when it is due to be sent again.

The early re-send is back, in a dozen lines. A payment that lacks no more than β votes at its first review goes to the validators that have passed it, unless another was late in the second before.
That is narrower than the old rule, which allowed a fiftieth of all payments. It helps an isolated payment, and does nothing in an overload or when liars hide votes wholesale. Archives do not do it.

## What failed on the way

Closing an inquiry when its payment's event was taken, a turn later than before, failed 3 of 400 seeds. The archive answered for a payment that had just been confirmed, and that counted as a denial of all the rest.
