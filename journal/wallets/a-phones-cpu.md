# What one launch of a wallet costs

**Problem.** The lab opens the product's wallet for every payment, so a phone's CPU decides how many payments one machine can generate. The goal was under 1 ms for opening, paying, lingering and closing.
The floor is about 0.45 ms: one hybrid TLS handshake (0.25), deriving the key and signing (0.05), and both ends of a TCP connection in the kernel, with the votes' checks shared.

All figures here come from a machine whose 32 cores had a load of 80 to 180 from other work. Two runs of one build differed by as much as 40%, so only the shares within one profile can be trusted.

## Where it goes

These are µs of a payment in the clients' processes, by the stacks of `perf`, with six validators. The first column is at 1,500 a second, just after [wallets had stopped asking the archives](checkups.md). The second is at 700 a second, with the changes below.

| Part | Before | After | Change |
|---|---|---|---|
| The link's TLS | 459 | 336 | No P-384 share |
| HTTPS, for allowances and tills' expiries | 165 | 96 | The same. Tills also began to ask less between the two. |
| Saving | 132 | 88 | The check for copies is set only when the log begins a file. |
| Amendments and passes | 95 | 37 | No copy of the network, and URLs are parsed when first needed. |
| Replaying the log | 66 | 27 | A payment's tag shows the network, in place of an allowance's signature. |
| Opening the log, the folder's format and the key | 162 | 142 | None |
| Tills | 406 | 470 | None |
| The rest: votes, signing, sockets, the runtime and the lab | 879 | 804 | None |
| All | 2,364 | 2,000 | The second column is scaled to 2,000 from 2,107. |

- **rustls offers two key shares,** of the first hybrid group and of the first classical one. By default that is P-384, whose key took longer than the whole hybrid share, and no server of ours ever chose it. With X25519 next in the list, the second share is part of the first. Nodes gain the same for each link that they dial.
- **A step of the wallet runs on the runtime's own thread** if it has few tasks and its folder is in memory. On a real disk it still goes to another thread, since a sync blocks. That came with the first column, and so was not measured alone.
- The warrant for a pass was signed at every opening, and now only when a pass is needed. The queues for handing in start only when something is owed. Neither was measured alone.

**The goal is missed on this machine.** A phone takes about 1.3 ms of the second column. The lowest figure for all clients together, tills included, was 1.5 ms, at 2,000 and at 4,000 a second. At that, 8,000 a second needs 12 cores of clients, and 120,000 needs 180.

## What was not kept

| Option | Result |
|---|---|
| [A runtime of one thread for each share of the sales](a-phones-cpu-threads.patch), so that a phone's tasks wake no other thread | 2,107 µs against 2,174 at 700 a second, and 2,233 against 1,507 at 2,000. At 4,000 it collapsed, under the profiler, where the shared runtime kept up. We had expected a tenth less. |
| Keeping phones' state in memory, behind an interface for storage | Not built. Files are about 0.25 ms, and the product would gain nothing. |
| A classical key exchange alone | Not built. It would save about 0.1 ms, and give up secrecy against a later quantum computer. |

## What is left

- **A late payment is dear, so overload feeds itself.** In the run that collapsed, HTTPS took 2 ms a payment. An overdue payment opens three connections to look it up, four to canvass, and then some to hand in each receipt that the bank has not counted.
  The next steps are to hand in only if no gateway brought the receipt, which the courier would have to say, and to leave out the canvass while the checkup is current. [What came of that.](../overload/late-payments.md)
- `pay` spends tens of milliseconds on seeding AWS-LC's generator from CPU jitter, once in each process. The lab never sees that. `AWS_LC_SYS_NO_JITTER_ENTROPY=1` at build time should remove it, and was not tried.
