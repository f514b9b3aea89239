# One rig and one judge

**The problem.** [The black box](one-black-box.md) had two rigs, and three ways to reach a verdict. The heavy judge needed the network to be running, so a record could not be judged again, and only
seven of its cases had a test that showed them failing. Two tables, apart from the checks, said which promise each finding broke. Stories took any 200 for a receipt.

| Option | Result |
|---|---|
| Give every run to the light judge | No. It verifies every signature in Python, which takes minutes for 20,000 payments. |
| Give every run to the heavy judge | No. It takes the audit's word for the log. |
| One registry of checks, each written for a kind of record | Chosen. |

`rig/` starts and breaks every network but those of `bench/`. Each scenario leaves a folder, which `check/` judges with no network. A check names the promises that it breaks.
**Two recorders remain,** since porting the heavy one's threads would have changed its workload. So do pairs of checks of one rule, one for the whole log and one that streams. Of 211 checks, 60 read a heavy record, and 4 of those are shared.

## What shows that nothing is less strict

- The 92 heavy and light scenarios were printed before and after, with their rates, lengths and options, and the heavy ones' faults and seeds. Nothing differed.
- Each of the 60 heavy checks has a spoiler that changes a true record. The seven cases that had used a made-up record are among them.
- Stricter: a story's proofs are verified, a panic fails any run on the rig, and the limits that banks give at the end count for D28. A late reader must show every death, and a record beside a load is also held to the lab's report.
- Changed: a node that the lab's host restarts is taken to return on schedule. The rig had dated that by its own nodes, and once took 2.7 s longer over their disks, so it called a validator absent that was running.

## Packet loss

This kernel has neither `netem` nor `gact`. A `u32` filter therefore picks packets by the low byte of their IP id, and sends them to a dead interface. A resent packet has another id.
The losses of one connection repeat every 256 packets, so they are irregular but not random. A large send counts as one packet.

## What was seen

The machine had a load average of 10 to 160. *Pinned* runs had 16 cores at a high priority, and the others' times show little. The programs were those of `a6ac7ed7`, or *later* a working tree near `53c0018e`.

| Run | Result |
|---|---|
| `local/delivery`, pinned | **D29 was missed:** 1,846 ms, with both delivery nodes paused. A bank waited for its pages of ids one after another. With that mended, the slowest of 52 credits took 839 ms. |
| `local/sdk`, pinned | Held. The slowest `pay` took 581 ms. |
| The three `whole-scheme` runs, at half their rate | Nothing lost or wrong, and `pay` and credits took up to 1.8 s. **Lone payments took 3.4 s** when their gateway hung while the others were slow. |
| `whole-scheme`, pinned, later | Held, with 337,304 payments. With at most f out, p99 was 149 ms and the slowest 577. |
| `whole-scheme-lossy`, pinned, later | Held, with 66,533 packets lost among 176,696 payments. p99 was 63 ms and the slowest 541. The lab's credits had a p99 of 6.0 s, which includes banks on the lossy lines. |
| `banks-lose-both`, `posted-receipts`, at a quarter of their rates, later | Held. |
| `beside/promises` | Held. |
| The new stories, once each | Held. Through an edge whose bundlers all hung, the slowest payment took 0.83 s. |

Four findings of the first runs were the check's own: the absence above, the address of a bank's orders taken for a merchant's, a count of lost packets that read the wrong counter, and a recorder that crashed on a payer which it did not know.

**`release` has not been run whole.** From its parts, it should take about half an hour.
