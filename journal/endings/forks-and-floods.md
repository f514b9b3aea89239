# Deaths that rest on a forker, and liars who crowd out honest payments

Four faults were known by reading, and had no test. Each now has one that failed before its fix.

## A refilled archive lost a death

A forker shows a refilling archive a branch without a vote that it had shown before. Receipts were asked of the other archives, but deaths were not. If the floor had passed the payment, as it has in nearly all of a refill, nothing could end it again.

| Option | Result |
|---|---|
| Ask the other archives for the death of each open payment | It misses a payment whose only yes was the forker's, and a release that needs the forker's yes of round 0. |
| Copy every report of a death that has a forker's vote | A liar makes such a death for 200 bytes, and its proof takes 12 kB. |
| Refill from the other archives first | They may hold different branches, and one may lie. |
| **Copy the other branch's records, where they add a vote on a payment that is not confirmed** | Receipts, deaths and releases all follow from votes, so one mechanism serves all three. It replaced the polling for receipts. |

Archives copy for as long as both run, so each disk can be lost in turn. A forker and a lying archive can invent any number of votes, so each pair gets 256 KiB a second, as a log's lone bundles do.
Exceptions now keep their horizon until the other archives are copied. That costs a warning in wallets if an archive is down while another archive and a bank both start, as a validator that is down already did.

An earlier entry said that no rule at the archive itself could help when nobody has the vote. One does: a transfer from before the start that β more noes would kill is `catching_up`, and its bank's exceptions have a horizon.
That lasts only until the validators have ended it again.

What is left cannot be had. If only liars voted for a payment, only this archive saw that, and its disk is lost before another has copied it, no honest party has ever heard of the payment. E1 promises nothing for it.

A wrong guess: the first test passed on the old code. A starting archive reads from the other archives until its links to validators are up, and so had got the old branch by luck.

## An audit listed an ended double spend as pending

A cut ends at a broken link, or holds the other side of a fork. Confirmed payments had two remedies, and dead ones now have the same two.

1. An archive that knows of a forker keeps a dead transfer open until the other logs kill it too. That takes one more round.
2. An archive that saw only one branch cannot know. So an audit with no `--cut` asks for the proof of each payment that lacks at most β noes.

An audit of a given cut still says only what that cut does, or two auditors of one cut would differ.

## Liars delayed a payment that at most β validators had seen

Nothing tells such a payment from one that only liars have stamped, and both waited in one queue, first for a review and then for a lane. In the test, 8,000 payments of two liars held an honest one back beyond its 2 s.

Now such work stands in a line for each validator that has voted for it, and the lines take turns. Liars can fill only their own. Turns alone were not enough in the lanes: a turn is a bundle, and 29 liars' turns take 7 s.
So each validator also has a small share that nobody else can use: a whole bundle of overdue payments at once, and four a second after that.

Writing the test showed a second way in. A payment counted as seen by over β validators if those had voted for a *rival*. So a liar could stamp any number of rivals of one split payment, and each went in the lane for disputes, which has no pace.
All 2,000 were sent within a second. Only votes on the payment itself count now.

## An account with very many split payments needed an operator

A validator kept 16,384 later votes for each account and archive, and a wallet could have 65,536 payments open. A floor frees them, but cannot rise while a payment is open.

| Option | Result |
|---|---|
| Forget a later vote once its payment has ended | The validator must still never contradict it, which is what the vote is kept for. Only the floor ends that duty. |
| Keep ranges in place of votes, as round 0 does | A no for one payment and a yes for its rival overlap. It would change rules that the model has checked. |
| **Keep four times as many, and let a wallet have a quarter as many open** | Two devices' open payments can take two rounds with one honest archive. Two honest archives cover the last two runs as well, which is all that a floor cannot pass. |

Some limit must remain, or a payer and a lying archive could fill a validator's memory. 16,384 open payments still allow one wallet 55,000 a second at a round trip of 300 ms.
A shard that is crowded with both holes and later votes now takes up to 56 MB in one entry, so the witness's frames grew from 48 to 72 MiB.
