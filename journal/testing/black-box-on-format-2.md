# The black box on format 2

**The problem.** Two gateways on one machine seldom split a vote, and never on purpose. So the black box could say little about later rounds, about
devices that share a key, or about a lying archive.

| Option | Result |
|---|---|
| Race two commands through two gateways | Starting a process varies by far more than a vote takes. Not built. |
| Have the lab split its double spends | Kept, as the heavy runs `splits` and `deadlines`. It has no real wallets. |
| A gateway in the recorder that holds a payment until its rival comes, and gives each to its own share of the validators | Chosen. It works for Rust and the SDK, for cancels, and across a deadline. |

The recorder also takes the third archive's key and address. It proposes a different ending to each validator for up to four rounds, hides payments, and signs that
every request has expired. The devices must finally spend their whole balance, which shows that no money is stuck without trusting anyone's figure.

## What it saw

These are single runs of a debug build on eight cores, at 300 payments a second. A time runs from a payment's deadline, or its rival's first vote, to a quorum in the logs.

| Run, with 11 validators | Payments in later rounds | Median | Slowest |
|---|---|---|---|
| `splits-and-turncoat`: two down, and one archive lying | 239 | 335 ms | 2,110 ms |
| `splits-and-liars`: two denying, withholding and forking, and one archive lying | 378 | 320 ms | 1,469 ms |
| The same, earlier, while the machine was overloaded | 206 | 861 ms | 4,139 ms |
| `splits-and-crashes`: lost disks, and everything killed | 183 | 335 ms | 2,896 ms |

No run paid a bill twice, stranded money, confirmed a revoked key's payment or broke a range.

## Findings that were the check's own

- Nine payments were open in the auditor's cut, though archives had their proofs. The cut ended where two liars had forked, and the archives had the other branches.
  An audit therefore can list a dead payment as pending for good. The check now counts a forker as having voted, and asks every reader for the end.
- A draft counted a new payment's own votes as the death of the one that it replaced. On a fast machine that check could not fail.
- A bank that is killed between a deposit's receipt and its journal waits for an archive's feed. The test had hidden every feed.
- A till that goes back to a snapshot does not return a wrong amount for a request that it has forgotten. That is premise X25.
- With 15 runnable threads for each core, the recorder's own time-outs fired before it had read the answers, and its retries put it three minutes behind.
  Time-outs that pass in steps ended that: 5,114 unanswered questions to banks became none, though at a somewhat lower load. It still fell 90 s behind, for lack of a core.
