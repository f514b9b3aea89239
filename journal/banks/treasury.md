# A treasury in place of markers

*What it says of skips is superseded by [leaving a lost line](leaving-a-lost-line.md).*

## The problem

A bank opened 39 accounts a second at a 60 ms round trip, since a [marker](markers.md) named three. It took 150 to 285 deposits a second, each with five syncs under one lock.
It could not freeze, recover or close an account. Deposits were only in its journal, so a bank that had lost both disks needed its operator to repeat every one.

Now everything that a bank decides is a payment, and the books are a function of the confirmed payments to and from its accounts. The rules are in [the protocol](../../docs/protocol.md#a-bank).

## Decisions

**The bank spends with a small `Spender`, and not with the wallet's `Payer`.** Driving a `Payer` was the first plan, and was given up on paper. It signs a dead bill again without asking, where an order must be judged afresh against the generation that it replaces.
It also learns a line by one receipt for each payment, which is 72 GB for the openings and first deposits of 3.6 million accounts at 150 validators. The books hear of every receipt and release anyway, so a run is over once they show its points settled.
That leaves no list to read, no inquiry and nothing to save before sending. The bank shares the wallet's `Courier`. The cost: after a crash in the middle of a run it needs an archive before it starts.

**A run's name is random, and not a hash of its bills.** With a hash, two processes that sign the same orders share a run, and each can get receipts for a part of it.

**Answers that can go stale wait for a fresh receipt.** The design let a started process answer from its books. But a superseded process that thinks an account frozen would then acknowledge a freeze after its successor had unfrozen it.
So a repeated change, and any refusal that a later order could overturn, cost one treasury payment. A repeated deposit or opening is final, and is answered at once.

**An order carries the whole new state.** Feeds bring payments in any order, so the highest offset wins, and nothing waits for gaps. The longest order has 89 of a reference's 90 bytes.

**An opening has generation 1, and not its offset,** which would add up to eight bytes to every customer's payment.

**Closing is final.** If an opening could undo it, sending an old file of orders again would reopen closed accounts.

**The treasury's key is a text that nobody can sign for.** Anyone can tell a deposit with no lookup, and the address survives a new key for the bank.

**A check names the latest date that may be paid back.** An opening repeats it as `paid_back_until`. Using the opening's own time would have made every new shop's first 30 s doubtful.

**No payment is held for its size.** A limit stops at the end of the line, whatever the order of the credits. One deposit is at most 2⁴⁸ and one run about 2⁵⁴, since a dead run uses up that much of the treasury's line.

**The journal is the only log.** The books had a second one. Now one thread gathers work for up to 20 ms and writes it once to each copy, and another adds the rows to the index every 10 s or 524,288 rows.
Opened accounts are also kept in memory, encoded, in 16,384 ordered shards, so an allowance takes no turn and no read. Accounts that were never opened stay on disk, or strangers could fill the memory.

## Two wrong answers, and a lost fairness

A reviewer restored tests of the markers, and three failed.

**A payment that had gone back was called credited.** The bank died before it journaled the pay-back, restarted with no archive, and opened the account. The revoking cancel stops later pay-backs, but says nothing of earlier ones.
The property test of processes found it too, but only now and then at 256 cases. The cause: a pay-back was the one decision that was not on the treasury's line, so a process could start without knowing of it.

| Option | Verdict |
|---|---|
| Deny the credit while the bank has a horizon | It rests on the archives, and a pay-back that is split in round 0 can be confirmed after every feed has ended. |
| Cancel the line's lowest unsettled point | A run's second pay-back can be confirmed while its first has no vote. A test now shows that case. |
| Cancel up to the limit | Books that lack a credit have too low a limit, and the cancel would kill the holder's first payment. |
| **An order that names each payment before it goes back** | Chosen. It needs no archive. It rides in the run of the check that a pay-back needed anyway, so it costs one more payment and no round trip. |

An opening waits for the pay-backs that are ordered. One can still be dropped, by a crash just before the opening or by 8 s without votes. Its payment was then in the balance, but was not called credited until the account had paid once.
Now the bank makes that pay-back after the opening. Validators confirm it only if the bank knew the whole line, so it is the first, and if the holder pays sooner the money stays. Either way the doubt ends in seconds.
The first version also returned a payment whose order had no check to cover its date, which a till takes without asking. The property test caught that.
The other way out was a transfer of one unit that the bank signs only to learn the line. That would have put a payment in the customer's history that every audit must then explain.

**A withdrawal that both disks and every archive have lost cannot be made good.** Validators refuse any transfer whose signer does not know it, and they say where it ends only in unsigned refusals.
The operator closes the account, which takes only a cancel, and deposits the rest to a new one. A test follows that.

**After a skip, the same was true for good,** since the orders are lost too. So holds are back for that case. Unlike format 1's, they leave the limit alone: a pay-back has used up its points of the line,
so a lower limit would take the amount from the customer twice. The first check after a skip reads every posting once, which has not been timed on large books.

**Pay-backs took turns by payer alone,** so 97 payers of one bank delayed another bank's payer to 3 s of simulated time. Banks take turns again, and it is within 1 s.

## The simulator

`--bank` runs the real `Teller` on two machines with old, lost and cloned disks. Both get every order. Its feed is shuffled, partial, and partly from the liars.

Seeds 0 to 99 passed at once. Nine seeds between 100 and 500 failed because the simulated till, unlike the real one, began a pay-back without a fresh allowance. They pass since that was mended. No seed has found a fault in the bank.

Of twelve planted bugs it caught ten, each by seed 113, and those are in `bugs.txt`. It missed two in 400 s each: no second revoking cancel before a withdrawal, and answering without a fresh receipt.
The likely reasons are that its holders stop cheating once the network heals, and that its operator never repeats an earlier state to a stale process. The tests in `bank/tests/decisions/orders.rs` state both rules.

## Measured

The figures are in [the performance page](../../docs/performance.md#one-bank). No change was timed by itself. The two misses below were [mended later](following-at-the-peak.md).

Credits from a backlog reached only 37,000 to 41,000 a second beside the allowances. In a profile the books were under a tenth of the bank's time. Each feed fetches, verifies and saves one page after another, and it shared four saturated threads with the API.
The feeds and the courier now have a runtime of their own. Its gain has not been measured, and fetching the next page early has not been tried.

Rebuilding the books from a journal of openings took 4 s for 500,000 accounts, and 97 s for 3.6 million, on a busy machine. By reading, each new account is first looked for in every run of the index.

The procedures of the operations guide were followed on a devnet, while eight wallets paid without a pause. The bank was killed three times during 60,000 orders, a key was replaced, both disks were deleted (it was back in 4 s), and the same orders were sent again.
5,000 freezes took 1.3 s and 5,000 withdrawals 1.4 s. The 30,009 balances came to the deposits less the withdrawals, to the cent.

`upgrade/rehearsal.py` now does that by the guide's own words, from format 1 to the loss of all history. With six validators its 20,571 accounts agreed to the cent after 111,849 payments, and the wallets did after the skip.
With 31 the books agreed too, but the last part was not completed: the script had let only six validators prune. Its first run left out the freeze of an account that had once had one, and that wallet kept its old allowance.
The guide now says so in bold. Its `audit` command also lacked `--network`, and gave no way to tell the payments of format 1. Format 1 opened only 1,786 accounts in a minute, so no larger bank has been upgraded.
