# A bank's core system, the new feed and edges, from outside

Somebody who wrote none of the code since `9fee64bb` read it, listed what the documents promise of it, and checked records of real processes.
The machine's load average was 100 to 600 on 32 cores, so **no time was judged**, and the rates are low.

## What was found

| Fault | How it showed | Fix |
|---|---|---|
| A core system that followed the guide booked money twice after a skip. | It had 11,400 for a balance of 5,700. The guide said to skip known ids, but a repeated deposit is a new payment, and so is one that stands for a lost sale. | The guide's rule: a deposit is known by its account and name. The stream was right, and only the core remembers what the bank has lost. `stories/cores-book-nothing-again-after-a-skip` |
| A bank that had lost both disks gave an empty last page of events, against D21. | The same story, with every archive down. | A page has the bank's `horizon`, as its other answers do. A 503 would have stopped readers throughout a refill. |
| `settle --until` took a payment whose quorum came after the cut-off. | Four votes, 3 s, the cut-off, and two more votes. It judged an overdue payment's receipt by the median, so the statement depended on when it was made. | A receipt is late if any of its votes is. The first attempt to show this killed two validators, and failed: the cut's time then stands still, so nothing is overdue. |
| Account statements and settlement cut at different moments. | After an outage a bank booked a payment 10 s before a cut-off, and `settle` put it after. | None: each rule is right for its use. The guide now says so, and how to match them. |

One more was found by reading. A bank does not count the time in which it checks a node's proofs, and leaves no node once that has filled 3 s. Opening old parcels counts as checking,
so a node that floods it with those can hide every payment for 3 s, and stay. It now counts only parcels that have a new payment. The new test of such a flood also passes without that change, so the fault was never seen to happen.

Once the archives have skipped lost history, a bank gives no statement that begins before the hole's end, even one that it gave before. The guide now says so.

## What held

| Promise | Record |
|---|---|
| Each payment is in the events and the webhooks once. A mark is refused only after both disks are lost. Statements add up, join, never change, and agree with the events, an audit and the balances. CSV and camt.053 keep 21 odd references. Each stray payment goes back. | `stories/cores-book-each-payment-once`, on a closed network. A bank is killed, and loses either or both disks or has them put back, while archives, delivery nodes and the webhook's sender are killed or paused. One run had 4,069 payments, 188 deposits, 178 withdrawals, 103 pay-backs and 1,142 cancels, with freezes. |
| The same sums across the upgrade, and the same statements after both disks are lost | The sample of format 1, by hand, with 26 queries that were odd or wrong. |
| No credit or till's payment is lost or doubled (D27, D32) | The lab's whole scheme: 48,000 payments, 4 banks and 200 tills, with ten faults of delivery nodes, archives, banks and a gateway. The books balanced. |
| The same through edges, on a closed network | 20 gateways and 15,000 payments, with bundlers killed and paused, and 7 s with no quorum. The books balanced. |
| A stamped backlog ends alike everywhere (E1, D20) | 120 bundles of 20 overdue payments, with one to four yeses. 1,200 were confirmed and 1,200 died. The archives, an audit, the balances and the events agreed, after a killed archive and bank, an emptied archive, a rebuilt index and a bank's lost disks. |
| Lying delivery nodes, checkouts, and splits beside forkers | `local/delivery`, `checkouts` and `splits-and-liars` had no wrong answer. Each failed on time, with the recorder up to 94 s late. In the last, the SDK's devices were stuck, because the recorder's gateways could not read a post with no content type. That is fixed. |

## Only read

The tills' split nonce and requests of format 1, the ordered pay-back after an opening, `lapsed`, and the copying of forks. No fault was found in them.
Nothing here tried a lying bundler on real processes, or a webhook over TLS.
