# A poll names its accounts

**The problem.** [A fresh feed named each undecided payment](undecided-payments.md), from a scan of every bank's open bundles. The scan needed a cap, and [one customer could reach it](../bugs/R3-open-cancels-stop-all-balances-for-good.md) for everyone.

| Option | Verdict |
|---|---|
| Leave cancels out of the count | It stops that script. Split transfers reach the cap as well, and so does the peak. |
| Name each account once | A cheat chooses any number of payees. |
| The writer files a bundle's transfers when it reviews it, and a question waits for that | A cheat's backlog of reviews would then hold up every question, which is a shared cap again. It also adds to the one thread that limits an archive. |
| Order by the payments' dates, which need no `run` | One phone whose clock is 30 s fast would keep a busy bank's reads waiting for those 30 s. |
| **A question files what has changed, and then reads only the accounts that it names** | Chosen. |

**The archive.** The writer still notes one bitmap for each open bundle, and now marks it as changed. A question takes those changes, and files each new transfer under its two banks and two accounts. For each subject it looks up the votes of the oldest transfers until one may be final.
It answers with that one's place and the newest's. It looks up at most 512 for the bank and about as many for the accounts, and calls the rest undecided. So a limit can only add a wait, and only for that bank or account.

**The bank.** A read takes the `newest` of its first answer as its bound, and is done once no undecided payment lies at or below that. The item for the whole bank serves every read, so an account that found no room among the 256 names waits no longer than a read of all accounts does.
Names go first to the reads that have gone longest without one. The horizon is now the present, since an exact date would need every payment.

**The cost.** Filing 120,000 payments and taking them out again, with 36,000 open at a time among 150 banks, took 205 to 228 ms in five runs. That was the test build, on a machine with twice as many tasks as cores. With one ordered set for all rows it took 257 to 272.
So at the peak it is at most about a fifth of one core, beside the writer, and only if every payment is open at some poll. It is nothing while nobody asks.
No run at full size was made. Before, each poll of each of 150 banks read every open payment, and looked up all of its own.

**What a cheat can still do.** It can delay the reads of its payees, and their banks' reads of all accounts, by 2 or 7 s, after which they have a horizon. That needs transfers that may really be final, or more open ones than are looked up.
The first cannot be removed. The archive cannot tell such a payment from one that has a receipt, so an answer with no horizon would be a guess.
