# Following 150 logs

Who is asked after a request has failed is superseded by [A reader that is far behind](reader-catches-up.md).

## The problem

A record is no use until the reader has the bodies that it names. Fetching them must add nothing to the payee's wait,
although any validator may withhold them, and any gateway may invent them.

## Who is asked for a body

- Waiting for β + 1 stamps would keep out invented bundles. But a validator's lone stamp must be read too, or its head
  never moves again. Not measured.
- **Ask the first validator to show a stamp.** It is nearly always a near one, so the body arrives about 45 ms after the
  broadcast, and the quorum's last vote about 89 ms after. Kept.

A validator that takes more than two near round trips and 20 ms is passed over, until that fades some seconds later.
[reader-pipeline.md](reader-pipeline.md) says when a second one is asked. "Near" is
the time for an answer that β + 1 validators match, since an average is something that liars could creep upward.

Bundles with no more than β stamps cost their validator's budget, 256 kB a second. Only those still lone when they arrive are
charged. The price is that one
validator which falls more than about seven minutes behind at peak cannot be caught up with. A reader then jumps ahead
in that log, and an archive supplies the old bodies from its own disk.

At first nothing was given back, to save a count for each root. That was wrong: a validator that merely showed its stamps first
could owe for 32 ordinary bundles, which is megabytes, and then could not afford one that really was its alone. It came to light when a
reader ended a run (11 validators, 100,000 a second, two liars, a disturbed machine) 5.7 s behind in one honest log, and without seven
payments that needed that log's votes. The debt was inferred from the code and reproduced in virtual time, not seen in that run.
Now each validator's last 256 charges are remembered, and each is given back when β + 1 validators have stamped its bundle. (One list for all
let liars push the others' charges out with small invented bundles.) The same run
then passed, but on a quieter machine, so that shows little.

**A log that a quorum needs cannot be left in debt.** A [refill](../validators/holes.md#refills-starved-the-readers) is a bundle that only one validator stamps, and so is anything else that a client
sends to one alone. With another validator down, every payee waited behind that debt. Now, while the logs that are moving make a quorum only with those in
debt, the debtors share a reserve of 8 MB a second. It is one reserve, so liars gain no more by being many, and nothing while the others are a quorum.
A log that is needed only because liars withhold their votes, while keeping their own logs current, gets none of it.

## Two connections to each validator

With one, a reader that is behind cannot stop reading records, because the bodies that it waits for are queued behind
them. It would have to drop records and ask again. With two, TCP holds back the log and the bodies still come. The core
does not know: it drops what it has no room for, and asks again after two silent seconds, so a lossy link is safe too.

## Catching up in step

Left alone, the quickest validator's whole history arrives first, and all of it stays pending. So no log is read more
than 500 ms beyond the point that a quorum has reached. A log that is current, or has not moved for two seconds, is not
waited for. This costs nothing at the live edge, where clocks may differ by seconds, because no log is behind there.

## A liar's log is still read

After a broken link or a reversed time, the reader reports evidence and goes on taking that validator's records in
sequence, and its head is the greatest timestamp taken. This relaxes "the timestamp of the last record". Stopping would
be as safe, but a validator that once misbehaved would then count as down for ever, and the reader could lack a quorum
that payers have.

A fork whose sides go to different readers is found by asking each archive for its newest seals once a second. A reader
keeps each log's last 1,024 seals to compare with, so an archive that is further behind than that shows nothing.

## Why payees seemed 50 ms behind payers

On separate machines a payee's median was 45 to 60 ms above the payer's, and bodies were suspected. But a late body holds up its
record, and so the past-perfect point, whose lag was only 58 ms with the far validators 40 ms away. And the difference was the
same in a trickle. On one machine, with delays of 20, 40 and 80 ms and one clock, the payee was 4 ms behind with 11 validators, and
ahead with 150. A payee's wait is measured across two machines' clocks, so the likely cause is their offset. Measured later on such machines, two gateways' clocks were 36 and 45 ms behind the reader's. With clocks set, the reference run's payees had
a p99 of 140 and 157 ms, and its payers 143.

A reader with no near validator does wait a round trip more, for the body: with all at 80 ms, payee and lag both grew by 90 ms.

That run showed a fault. "Near" came from each link's quickest answer ever, so when every path grew longer, every body was overdue
and fetched twice, for good: 30 MB/s where 14 were needed. It now comes from how long answers have been taking.

## A jump is reported

A reader that jumped over part of a log said nothing, and so could pass a declared gap without showing it. It now reports the
stretch as `skipped`. Calling it a gap would have put words in the validator's mouth. That was half of the cure: see `jumps-and-gaps.md`.
