# Why liars slowed payees and not payers

Superseded by [A reader misses nothing](reader-misses-nothing.md) and [The work that can wait](work-that-can-wait.md), which has the present rules for narrowing and the early re-send.

With 150 validators at 120,000 a second and 29 liars, payers' p99 was 191 ms. Payees' was 1.3 s at one reader and 10.9 s at the other.

## What the record says

- **The first reader was slow only once the lies had ended.** Its median was 155 to 205 ms while they lasted, and 1.1 s from the second in which the
  withheld logs came back. It went from some 50 turns a second to 3, and from 2 lines for each payment to 3.5. The extra lines were narrowed ranges.
- **The second was 0.8 s behind before anyone lied.** Its machine lost 24% of its time to the host. The same extra work then put it 10 s behind.
- **A few payments took 1.5 to 2 s during the lies,** which is the wait for a re-send, and 6 s afterwards. The record does not show their votes.

## The causes

A late vote with an early time narrows a range. So each log that trailed the others had every bundle decoded and ranked again, on the one thread
that also confirms. That work was allowed twice as many bundles as had arrived, so it grew with the reader's lateness. Re-sends were planned in the
same queue, behind it. And the run's 234 double spends a second each cost a death proof, with a Merkle path for every vote, that nobody had asked for.

Apart from that, a gateway that spares late validators counts on liars who answer it promptly. If they hide from a reader, only a re-send helps, and
that came 1.25 s after the first vote.

## What was changed

- Narrowing has its own queue. It gets what is left of a turn of about 10 ms, and at most 60,000 payments a second after a bundle's first review.
  A busy reader therefore reports narrower ranges late or never. The wider ones stay true, and a question about one payment still gets the narrowest.
- A death proof is made when it is asked for, by the asker.
- The two large tables are touched for a whole bundle before they are changed, so that the cache misses overlap. With a cheaper look at decided disputes,
  that took the serial thread from 0.43 to 0.31 of a core, in one run of each.
- A payment that lacks no more than β votes was re-sent 350 ms after its first vote, by readers (`0ee5f17`) and archives (`04bb770`). **That was taken out again**, because
  [it fed an overload](../overload/retry-order.md#what-made-it-marginal). A [narrower rule](#an-early-re-send-that-cannot-feed-an-overload) came later.

## Figures

The machine was shared and busy. Before and after were run in turn, three times. The benchmark is `peak sockets 20 29-lying`, with the serial thread made to share
one core with a busy loop, since this machine is about 1.7 times as fast as those were. Its validators ignore re-sends, so its slowest payments say nothing.

| Payee's p99, ms | Before | After |
|---|---|---|
| The benchmark: 150 validators, 120,000 a second | 1,323; 5,094; 1,494 | 185; 391; 102 |
| The lab: 11 validators, 1,000 a second, two withholding and two with 200 ms syncs; worst of three readers | 1,892; 1,982; 786 | 1,016; 709; 1,106 |

The second row is the re-send, and its "after" had the early one. **So that gain is gone, and such a payee waits up to 2 s, as before.** It depends on which clients the liars
happen to favour, and on their being counted on, which is rarer now that [gateways spare less](../overload/sparing-slow-validators.md). A reader re-sends at most 2,000 payments a second, so liars who were counted on for most of the peak would outrun it.
Only gateways can cure that, by still giving the spared a bundle that finished with fewer than α + β votes. Nothing was run again on separate machines.

## Wrong guesses

- Evidence, forks, and bodies asked of liars. With all the lies, but the hidden logs never coming back, p99 was 107 to 163 ms on half a core.
- That was also the first model's mistake: it hid the logs for 10 s, which is when a reader hangs up.

[Charges for lone bundles](reader-following.md), which could stop an honest log for seconds, were mended separately. They may have added to the tail.

## An early re-send that cannot feed an overload

*Superseded by [one rule for re-sending](one-resend-rule.md).*

To a reader, a payment whose votes are hidden looks just like one that an overloaded validator has shed. Signs that were thought of, and not built:

- **The missing validators' heads have moved on.** They do in an overload too.
- **They answer a re-send promptly, with a new vote.** Senders take turns, so a light one such as a reader is served promptly in any overload.
- **Waiting has lately been futile.** That needs some payments to wait as a control. With under 1% of them, an overload would be fed for many seconds before it showed.

What does differ is how many there are. So a payment that lacks no more than β votes goes once more after 350 ms, only to validators that have stamped a later bundle,
and **only while such payments are rare**: under a fiftieth of those confirmed, and about two small bundles a second. Every late payment counts against that, sent or not, so an overload turns it off.
Readers and archives share the rule (`reader/src/haste.rs`, `161654a`). The re-sends after a second are unchanged.

In virtual time, ten seconds in which half of all payments are late get fewer than ten early re-sends, all in the first second. The black-box `overload` passed in its one run: the crowd was served by 49 s, and the slowest waited 29.

With real processes (11 validators, 200 a second, two withholding, two others frozen for half a second), a payee's p99 was 1.3 s in 3 runs of 11 before, and in none of 11 after, though in one the slowest still took 1.3 s.
The other runs gave 0.42 to 0.58 s. Whether a gateway counts on the liars is chance, so that is weak evidence.

**It does not help when liars hide votes wholesale,** which looks like an overload. In the lab case of the table above, payees' p99 was 1.75 s in both runs in which the liars were counted on. Nor does it help in a trickle,
where there is no later bundle. Such a payee waits up to 2 s, unless the payer shows it the receipt.
