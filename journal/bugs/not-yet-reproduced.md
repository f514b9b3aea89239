# Faults that were read, but not yet reproduced

A model listed these by reading the documents, the journal and the history at `5de9e3f4`, and ran nothing. Some may be gone. Each counts as open until it has been tried,
and most have no test yet. Those that the README's known issues already name are left out, and so are those with [an entry of their own](README.md#rows-of-the-open-bugs).

## Loses data or money

| | What happens |
|---|---|
| KL1 | A validator whose two disks were rolled back signs again, though a slow archive has its newer seal. So does one whose witness was put back with its memory. It can then fork. |
| KL2 | Rot in an archive's posted receipt, outcome or loss notice is not mended. Nor is a record before a hole. Only an alarm rises. The operator must salvage before another archive's disk is replaced. |
| KL3 | A refilled archive says ready before it has copied the others' posted receipts. Replacing disks in turn on `/ready` alone can lose them. |
| KL4 | Validators prune on the word of an archive whose machine died with its links open, or whose journal rotted unnoticed. |
| KL5 | A salvage or skip gives up what a validator may still have. It does not wait for one whose stamp it never read. It does not ask one that is named as gone, even if that is up. |
| KL6 | A validator or witness says ready with rot inside a file. Replacing the other disk then loses those entries. |
| KL7 | An old backup of `amendments/signed` silently replaces a damaged copy. With both files gone the validator signs any draft. If both are damaged, no alert says so. |
| KL10 | After lost history and a bank's skip, a balance is too high by the lost payments, and nothing can be withdrawn. A replaced key can pay again unless the operator repeats every freeze. A deposit can be made for a payment that went back. |
| KL11 | After a bank's key is stolen, an account on which the thief signed may be unusable. If it is the treasury, the bank must be added anew. |
| KL12 | Damage to the last lines of an SDK journal just after a power cut passes for a torn write. No test cuts the power of that journal. |
| KL13 | Two machines on a shared folder, or two containers that mount only the file, can both open one SDK journal. |
| KL14 | A bank takes two file systems on one disk for two disks. |
| KL15 | A payment to a treasury is never returned. One to an unopened account waits for good if it is over 2^48 or is itself a pay-back. |

## Wrong answer

| | What happens |
|---|---|
| KW8 | After an archive is added or removed, running archives, banks and tills trust a majority of the old list until they restart. |
| KW14 | To a stranger on a closed network, a payment that only a rival's votes killed stays pending. |
| KW15 | An idle gateway says ready while its validators' witnesses are paused. An archive that hears too few validators stays ready. |
| KW16 | An account statement can change after both of a bank's disks are lost or put back. |
| KW17 | If a liar shows a vote to one archive, which then loses its disk, a payment that only liars voted for is forgotten. |
| KW19 | The explorer's "Lately stamped" can show a liar's stamp. |

## Crash, hang or stuck

| | What happens |
|---|---|
| KC2 | About 40,000 payments died although their deadlines fell after the quorum was back. |
| KC3 | Two added archives on a closed network exited within 40 s. The load average was over 400. |
| KC5 | A running client never calls an added archive. `request --wait` goes on waiting once most of its archives are removed. The SDK calls only the nodes in its file. |
| KC6 | A bank never returns to a gateway that was removed and listed again, until it restarts. |
| KC7 | With every archive down just after its bank's old key ended, a wallet cannot pay. The SDK still waited after 25 s. |
| KC8 | An SDK bill fails unpaid with `pass_needed` while its account is frozen and unfrozen again and again. |
| KC9 | A wallet or till that has not heard of a suspension signs a barred payment. That holds up its later bills until an archive tells it, or the owner cancels. |
| KC10 | A second device or a backup signs nothing while no archive answers. If every archive has lost one of its payments, it needs `--skip-lost-history`. |
| KC11 | After a power cut no validator signs until a majority of the archives answer, or an operator vouches. |
| KC12 | A bank does not start without a quorum. With every archive down it serves nobody if it crashed with a payment of its own open. |
| KC13 | With two archives, one that stays down fills every validator's disk. All payments then wait. Upgraded networks may have two. |
| KC14 | An account whose quota of later votes is used up at every archive waits an hour for its split payments. With over 16,384 open it needs operators. |
| KC15 | Unexplained, each seen once: a reader ended and printed nothing; a random run of money had "a death"; a closed scheme's nodes exited at once; a network confirmed nothing from its first second. |
| KC16 | An archive exits if it needs a damaged entry and no peer gives it. Two such archives that start 2 s apart both exited, three times of three. |
| KC17 | A sector that cannot be read stops a salvage and blocks a skip. It stops a bank that has a sound second copy. By reading, one near the end of an old file keeps a node from starting. |
| KC18 | Damaged bank `books` or till `takings` stop the program until someone moves the folder. An archive stops at the second damage to its index. All three can be recomputed. |
| KC19 | An archive can stop for a full disk after there is room again. A node that gets no descriptor for 10 s stops. |
| KC21 | If the only gateways that answer refuse falsely, wallets wait. `pay` needs `--direct`. |
| KC23 | Banks and archives were still growing when that run ended. Archives went from 235 to 300 MiB in four minutes. |
| KC24 | What waits in a reader's links and for bodies is outside `--memory-mib`. It is some megabytes for each liar. |
| KC25 | Two bugs are still marked "partly fixed": a fast clock's payment holds up a wallet; a suspended bank's half-stamped payment keeps a request open. |

## Security

| | What happens |
|---|---|
| KS1 | A removed node can use the passes that it has seen until they expire: 28 days for an account, 2 for a member. An open wallet shows it new ones for an hour. With slow archives, commands do so until `amendment fetch`. |
| KS3 | An abandoned draft never lapses. One validator that kept its signature back can complete it later, such as a resumption or a bank's key. |
| KS4 | A replaced account key can still learn how much of its line is spent. |
| KS6 | 256 separate networks can take all of a validator's places for unlisted clients. Readers, auditors and direct payers are locked out. Beyond 128 honest readers, they take turns. |
| KS7 | Some 30 banks at their quotas exhaust every validator. One customer with 64 accounts can use half of a bank's quota. Its other accounts then get 32 holes each, near the limit at which KC1 showed. |
| KS8 | One customer can grow a bank's books for ever, by 203 bytes a payment at 3,100 a second. A liar can add 256 KiB a second to every archive. Both stop on a full disk, and no alert comes before. |
| KS9 | A lying listed gateway or archive can keep f honest logs behind at readers. Strangers who give each validator other payments can make readers lag at 150 validators. |
| KS10 | Liars can slow an archive's one reviewing thread, with forged copies, old bundles or one payment in many bundles. |
| KS11 | Many addresses together can fill an archive's feed queue, a bank's release route or a gateway's places. Histories and receipts take no turns. Behind a proxy all clients share one place. |
| KS12 | Barred payments of a suspended bank pass for a flood. Gateways then slow every link that has had no receipt yet. |
| KS13 | One customer's 3,000 wrong payments delayed another's pay-back by 12 s. |
| KS14 | Leads: a lying archive can keep `/v1/evidence` at 503 by changing its cursor. It can raise `ArchiveLogStuck`, whose remedy is a skip. A dripping one can hold an audit for ten minutes. |

## Late (a promise of time)

| | What happens |
|---|---|
| KT4 | The present code has never met the peak. Without IFMA it carried 90,000 of 120,000 a second, with a p99 of 80 s. Admitted payments had a p99 of 3.5 s. A credit took 6.7 s. |
| KT15 | If the quorum suddenly takes over 700 ms, payments miss their second. |
| KT16 | A wallet with one payment does not leave a gateway that is merely slow. |
| KT17 | If both of a till's delivery nodes hide a payment, it hears up to a minute later. |
| KT18 | Once any validator has forked, a backlog's deaths end one by one, at 4,000 a second. So do payments on which a liar votes unevenly. |
| KT19 | A validator that lost one disk signs nothing for 15 minutes or more at the peak. With its disk, slow cores and an hour's holes, it may pass 10 s. |
| KT20 | `pay` took 1.1 to 1.8 s while a backlog drained, in three runs on shared cores. Other new payments took under 0.7 s. |
| KT21 | With the gateways and two of three archives frozen, two SDK payments of six took 4.8 s. |
| KT22 | A payer at its limit of holes can miss its second. Liars can slow its refill. |
| KT23 | Liars that hold back bodies cost a reader 0.5 s for each 2,048 bundles. While f liars hide votes, readers wait for a slow validator. |
