# The first checks from outside

> An old record, kept as it was written. It is of the code before [one design for overload](../overload/overload.md).
> [docs/promises.md](../../docs/promises.md) says what is checked now.

[blackbox/](../../blackbox) was written from the documents, without reading the implementation. `python3 -m blackbox local`
repeats it. The first four scenarios have 11 validators (f = 2) and the others 6, with their witnesses, 2 gateways, 2 archives and 2 banks, on one machine.
About 45 payments a second are recorded in full: retries, hedges, double spends, cancels, forgeries, floors, payers with wrong
clocks, payments sent backwards, abandoned or sent again at the end, and money received and spent again, beside deposits, a wallet that is killed in
mid-payment, two tills, three readers and an auditor. The lab adds 300 a second, or 30 beside the other loads of `overload` and `floods`.
Each recording ends with a reader that starts late, packed receipts, true and false receipts posted to the archives, 144 malformed requests, and wrong link keys.
On one machine, every log, answer and metric is then searched for the secret keys.

| Scenario | Faults |
|---|---|
| `crashes` | f validators killed, then f paused, each time with a gateway; witnesses, archives and banks killed and paused; 5 validators killed; every process killed at once; each gateway cut off from half of the validators. |
| `disks` | Empty and old disks under validators, witnesses, archives and banks; 9 validators, both archives and both banks wiped at once; a second copy of a validator; both disks of one rolled back; an archive that lies to a bank. |
| `clocks-and-cuts` | Clocks stepped by ±2 s and ±1 h; f, then 5, cut off; a slow link and a slow disk; every validator loses power. |
| `liars` | f validators backdate and postdate, withhold, then equivocate, while for 2 s two honest ones are down too. |
| `overload` | For 20 s, twice what the validators can take. A quota holds them to 800 a second, and they remember 20 s of votes, as at the peak. |
| `forgetting` | Validators remember and keep only 5 s. One misses the first payments. Writes fail under a validator and a witness. After pruning, a validator, a witness, an archive and a bank are wiped, and all validators and gateways killed. |
| `clock-steps` | Clocks stepped by +4 s, +20 s and −40 s; a validator started with its clock a day ahead; every clock stepped back at once. |
| `bad-disks` | A bit flipped in a validator's log, stopped and running, in both copies, and in the only copy; in every file of an archive's index and a bank's books. Really full disks under a validator, a witness, an archive and a bank. Logs are at `debug`, and validators can reach each other only at tripwires. |
| `lost-history` | Validators keep 5 s, with the same tripwires. A time with no clients; an archive away for 14 s, and then refilled by validators alone; both archives and both banks wiped, one bank with its mirror; `skip_lost_history`; and the receipts posted of a payment that was lost and of one that was not. |
| `one-forgets` | One validator keeps 5 s, so a late reader has to skip in its log. Then both archives are wiped and one skips it too, as it would a liar's. |
| `wallets` | Each gateway paused and killed, with a validator. The product's wallet cancels, too late and in a race as well, reclaims, pays anew, and has its files damaged. Its first gateway plays one of 12 tricks, and then every gateway and archive lies. Its till has an archive with 8 lies. A payer signs in ways that only ZIP 215 accepts. |
| `sdk` | The same, with the TypeScript SDK's wallet and till. |
| `holes` | Validators allow 5,000 holes. One account makes holes until it is refused, fills those named, is refused again, and raises its floor. |
| `hole-fills` | A validator allows 32 holes, misses every other payment of three accounts, and is then needed for the quorum. One account has only a reader to fill its holes, one its wallet, and one the archives. |
| `hidden-votes` | A validator hides its whole log from a payee, and for 6 s every receipt needs its vote. |
| `mirrors` | Each copy of a bank's journal has a bit flipped, stopped and running, or goes back in time. The other copy and the books are then lost, while the archives hide every payment. At the end, 100 bits flip in each archive's journal. |
| `backups` | Gateways and validators killed. The product's wallet and the SDK's are put back from a copy, or rolled back in place, cannot write, get false allowances, and restore with an archive that tells 4 lies. Tills go back to a copy, catch up in another order, are damaged or cut short, or cannot write. |
| `upgrade` | The network starts on an earlier version's programs and prunes. Each node in turn gets SIGTERM and comes back on the new ones. Then kills, empty disks, and SIGTERM again. At the end one bit flips in each archive's journal, the only copies. |
| `strangers` | 8 kinds of malformed frame to validators, gateways and archives. Strangers call a witness; a validator expects another key of its witness, and a wallet of its gateways. `status` with and without a quorum. |
| `floods` | Each of the lab's 14 floods for 3 s, from the honest clients' own address. One more wallet pays directly from another address. Nothing is excused. |

## Results

Commit `cb7a3dd` was checked once, on one machine, by a model that wrote none of the system and has not read it. `upgrade` started on the programs of `4690bb8`.
**All 100 checks passed in all 20 scenarios: no answer was wrong, nothing was stuck, and no timed payment took over 1 s.**
**It was not checked on separate machines**: the [last such run](#on-separate-machines) is of `8c7f37d`. A check of a fault that a run
lacks passes trivially. "Sent" are the payments recorded in full, 33,596 in all, and "confirmed", 247,037, includes the lab's. "Timed" are the honest ones of those sent that
met no outage, and so had 1 s, as did the product's wallets.

| Run | Sent | Confirmed | Timed | Median, ms | Slowest, ms | A wallet's slowest, ms | Highest load average |
|---|---|---|---|---|---|---|---|
| `crashes` | 2,640 | 18,516 | 875 | 15 | 296 | 297 | 17 |
| `disks` | 3,018 | 21,183 | 1,725 | 14 | 272 | 220 | 17 |
| `clocks-and-cuts` | 2,359 | 16,563 | 985 | 14 | 43 | 112 | 17 |
| `liars` | 1,980 | 13,063 | 982 | 16 | 125 | 148 | 29 |
| `overload` | 4,515 | 39,955 | 1,142 | 72 | 255 | 348 | 21 |
| `forgetting` | 1,885 | 13,275 | 992 | 12 | 45 | 130 | 14 |
| `clock-steps` | 2,073 | 14,587 | 1,079 | 19 | 192 | 235 | 28 |
| `bad-disks` | 1,411 | 9,960 | 919 | 11 | 48 | 126 | 13 |
| `lost-history` | 1,421 | 9,965 | 918 | 12 | 86 | 167 | 11 |
| `one-forgets` | 847 | 5,974 | 552 | 13 | 44 | 133 | 19 |
| `wallets` | 1,345 | 8,897 | 865 | 18 | 286 | 326 | 9 |
| `sdk` | 1,340 | 8,796 | 859 | 18 | 316 | 480 | 19 |
| `holes` | 423 | 2,990 | 277 | 12 | 47 | 93 | 17 |
| `hole-fills` | 428 | 2,995 | 277 | 15 | 36 | 175 | 18 |
| `hidden-votes` | 661 | 4,649 | 429 | 16 | 281 | 115 | 18 |
| `mirrors` | 1,041 | 7,313 | 675 | 14 | 125 | 219 | 11 |
| `backups` | 1,071 | 6,876 | 748 | 19 | 287 | 132 | 10 |
| `upgrade` | 1,886 | 13,271 | 1,236 | 15 | 128 | 160 | 26 |
| `strangers` | 428 | 2,996 | 276 | 15 | 41 | 107 | 18 |
| `floods` | 2,824 | 25,213 | 1,844 | 13 | 548 | 406 | 6 |

The scenarios took eight and a half minutes on an otherwise idle 32-core machine. In them the checker verified 114,849 receipts and proofs of death, and 447,241 seals.
Evidence named the two liars and nobody else. In `overload` all 32,000 of the crowd got receipts, but the slowest waited 33 s, and the crowd was done only
33 s after it had stopped making new payments; it would have given up at 40 s. The check counts all that time as overload.

## Misses under floods

In `floods`, `pay --direct` took 1.8 s during the flood of idle links, so **P4 was missed**. It did so again in three tries of three (1.6 to 1.8 s). The wallet
shared the attacker's address, and waited until one of the attacker's links had been quiet for 2 s. From another address it took under 80 ms, and payments through gateways were not held up.
A stranger's slot is now given away after 300 ms. The check holds that payment to 1 s, and also those of a wallet at another address.

That wallet then **missed P4 under `forged-bundles`**: its payment took 1.8 s as the flood began, and one from the attacker's address 1.6 s. Four more tries gave 1.0 to 1.6 s. Strangers shared one budget
for signatures. That was [mended](../network/floods.md) too. In one run of `0940656`, on a shared machine, all 83 checks passed in `floods`, and the slowest wallet took 225 ms.

## P4 at the peak

The independent check does not reach 120,000 payments a second. The lab does, and **with 150 validators at that rate P4 has not been shown to hold**.
With 29 frozen, the second was [missed in four of the last five runs](separate-machines.md#faults-at-the-peak), by payments that took up to 38 s, and in both earlier ones.
In [one run of each other fault](faults-at-the-peak.md#150-validators) it was missed with 29 killed (3.0 s) and with 29 disks wiped or rolled back (2.5 s), and met with 29 cut off or lying.
With no fault it was missed [with 150 gateways](separate-machines.md#other-loads). The hosts were short of CPU, which P4 assumes that they are not, but no run shows
that it would hold on machines of their own. With [11 validators](faults-at-the-peak.md#11-validators) it held through every fault of at most f.
All those runs are of commits before `5c35d8f`. At `8c7f37d` it held [with 29 validators](faults-at-the-peak.md#29-validators), each on its own machine, with five frozen, killed, cut off,
lying or without their disks: the slowest payment took 395 ms.

## On separate machines

This run is of **`8c7f37d`**, with the 83 checks that there were then. All passed: 5,415 payments were recorded in full, and the slowest of the 2,785 timed took 315 ms.

There were 14 virtual machines, with no added delay between them. Each of 11 validators had its own, shared with another's witness, two more each had
a gateway, an archive and a bank, and the last recorded for 115 s while the lab added 400 payments a second. The faults were:

- real power loss, with unsynced writes dropped, of a validator's machine, of a gateway's, and of all 13 at once for 5 s;
- one machine cut off for 7 s, and five for 4 s, which left no quorum;
- one machine wiped;
- clocks stepped by +2 s, by +1 day and by −2 s, and back.

The checker verified 18,539 proofs and 114,637 seals. All 44,675 of the lab's honest payments got receipts. The slowest took 6.0 s, across the 5 s without power.

## What earlier runs found

At `c25d337` there were only 41 checks and four scenarios. Runs were on one machine unless noted.

| Commit | Found |
|---|---|
| `71f8de6` | No wrong answer. At a load average of 288, the 1 s limit was missed widely in every scenario. |
| `065fcb4`, twice | The first three faults below. 25 payments took up to 1.6 s, and then, at a load average of 235, 61 took up to 2.1 s. Also a false alarm on P6: the checker assumed that the lab had killed validators on time, and now watches for when they are really down. |
| `0ca143c`, a test build | Nothing wrong or stuck. At a load average of 153, 475 payments and 5 credits took over 1 s. |
| `f9305cb`, separate machines | Nothing. |
| `800ebf6` | The second copy, below. |
| `c25d337` | Nothing on one machine. On separate machines, 40 of 41: six votes lay beyond the last statement's cut. That record was not kept, but the finding was [reproduced and shown to be the checker's fault](../testing/votes-beyond-the-cut.md). The check is unchanged; the recorder now sends nothing after the cut. |
| `750cf4a`, `0d904e9` | Nothing wrong or stuck, but with `overload` eased: see below. In the second, at a load average of 129, 55 payments and one credit took up to 1.5 s while the recorder itself was late. |
| `d66b182` | Nothing: all 57 checks passed in the seven scenarios and on separate machines. The slowest timed payment took 613 ms, in `overload`. |
| `5c35d8f` | Nothing wrong or stuck, but **P4 failed** in `overload`: the last fault below. Its other 56 checks passed, and all 57 in the other scenarios and on separate machines. |
| `9137569` | Nothing: all 57 checks passed in the seven scenarios and on separate machines. |
| Between that and `8c7f37d` | The [two misses under floods](#misses-under-floods). And `overload` left thousands unserved at 60 s, because [readers had been made to re-send sooner](../overload/retry-order.md#what-made-it-marginal); that was undone. |
| `8c7f37d` | Nothing: all 83 checks passed in the 14 scenarios and on separate machines. |
| `4690bb8` and `9f7a69d`, with the newer checks | Known faults, which shows that those checks can fail. A rebuilt bank lost credits; an archive filled no holes; one pruned log gave an archive a horizon; an old till showed sales twice; an old wallet signed again for a paid bill. |
| Between those and `cb7a3dd` | The last three faults below. On a shared machine, at load averages of 32 to 243, the 1 s limit was missed in several scenarios, by payments of up to 14.5 s, while the recorder itself ran late. |

- **A bank on an empty disk answered too soon if an archive lied**, and signed allowances lower than it had before. Mended: it
  waits for every archive that is up, for at most 10 s after the first.
- **After a fork, `settle` left out 831 final payments without a word.** They had confirmed on the votes of two forking validators,
  beyond the statements' cut. Mended: it asks the archives for the missing receipts, and names the payments that remain.
- **After a fork, only its own export can recompute a statement.** A source without the cut's branch still cannot. It now names the
  validator, and takes that one log from a second source: see [auditing.md](../../docs/auditing.md#after-a-fork). The check
  allows the refusal, and requires the same digest from every source once the export is added to it.
- **A second copy of a validator was not stopped.** It never finished catching up, so it signed nothing, but it took the witness's link from
  the first 37 times in 13 s. Mended: such a copy now exits. That depends on a race, so `validator: a_second_copy_that_never_catches_up_gives_way` checks the rule too.
- **After an overload, the network stayed at 60 payments a second for a minute.** The scenario was at first eased to fit, with other timing for the
  gateways and more patience. [Both are undone](../testing/overload-from-outside.md), and the relay is mended. Its first mending still left four payments at up to 1.3 s.
- **At half of the quota, with no node down, two payments took 1.3 s.** In the first second of that load both gateways answered `busy`, and nothing pointed to a
  starved machine. The run was not repeated. Mended: a relay [gathers fuller bundles](../overload/rationing.md) as soon as they are seen to queue.
- **One flipped bit made an archive throw away the rest of its journal**, without a word, as if it were a torn tail. Validators had pruned, so with one bit in each archive,
  13,277 payments became 2,584 for good. Mended: it keeps the damaged journal, salvages it, and fetches the rest.
- **A late reader left a final payment `contested`, above its horizon.** The payment was dated 30 s ahead and had a bare quorum, the last validator had stamped a rival, and one log had
  apparently begun too late for the reader. It happened once, on a starved machine. A reader now reads such a log from an archive.
  No scenario brings this about at will, so only the reader's own test shows the cure.
- **On a starved machine, wallets rolled back in place signed again for a paid bill**, when no archive's answer came within their 250 ms. Each such payment died, so nothing
  was paid twice, but the wallet said that the bill could be paid again. It now restores itself and answers with the earlier payment. It still signs in that case, which the check counts as wrong.

## Not checked from outside

Some of these have the tests named above, which the system's authors wrote.

- **Separate machines**, and so real power loss and partitions, for any commit after `8c7f37d`.
- **Scale:** more than 11 validators, peak load, distant machines, overload of a validator's CPU rather than its quota, and floods that last, or that meet more than 600 payments a second.
- **Time:** the lab's payments need only confirm. A wallet's whole payment is held to 1 s, but its hedge is not held to 250 ms, nor a bank's wait to 10 s.
- **Disks:** damage aimed at a record's header, a bank's journal of more than one file, a disk that fails to read, the same entry damaged in every archive, and the SDK's till put back from a copy.
- **Wallets:** that the product's wallets set floors, that the SDK's fills holes, a wallet rolled back in place while no archive answers, and the Rust library other than through the command line.
- **Readers:** how soon a payee whose votes are hidden confirms (only that it does), and the reserve for bodies that only one validator has.
- **Proofs:** releases of a split vote are only bounded from above. Evidence of kinds that the lab's liars do not give, `settle --receipt`, and an archive that lies to an audit.
- **Input and links:** malformed frames to a witness or from a server; HTTPS, and the limits for each address.
- **Operation:** forming a network by hand, and what is in `deploy/`.
- The SDK in a browser, and the explorer.

Liars, old, full and damaged disks, a second copy, failed writes, pruning, overload, floods and lying gateways were tried only on one machine. There, power loss is the lab's imitation of it.
