# Trying to break format 2

This review was made by a model that had written none of format 2.

## A wallet from the protocol alone

`sdk/python-example` was written before any of the product's source was read. Its inputs were `docs/protocol.md`, the vectors, a devnet's files and its servers' answers. The README and `docs/lab.md` had been read too.
It passed the vectors, and raced the Rust wallet on one key, at its first run. No byte of the formats had to be guessed. These rules did, and the document now states them:

| Guess | What another guess would do |
|---|---|
| A proof from `settled` must be of the wallet's own account. The text said only "verify and save". | A lying archive could raise `known` with another account's receipts, and a bill would be paid twice. |
| A receipt from `settled` counts against its bill, and an adopted payment's proofs count as one's own do. The text had rules only for payments "signed here". | A second device pays the bill again, or waits for ever. |
| Two payments with no run are of different runs. | A true proof of death is refused. |
| A cancel has no run, and any `known`. It "can still get yeses" until its deadline. | A new cancel at every turn of the loop |
| A split cancel gets no proof, and only `settled` shows its release. | Waiting for a receipt for ever |
| When to ask the bank again, and to pause in `catch_up` | Released money is never seen, or the loop spins. |

The example saves nothing. That is safe, since a wallet with no disk is just another device, and it leaves out the journal and its recovery.

## Faults found

| Fault | How it showed | Fix |
|---|---|---|
| An archive took a release, but not the proofs of death inside it. If one needed a liar's hidden no, and the floor then passed the payment, that archive called it pending for ever, and went on sending it. | Seed 8007904 with `--wallets` | `ReleaseProof::death_of`, which archives and wallets now share. The wallet had missed the same case. |
| A pay-back was declined on a stale allowance, without asking the bank. The Rust shell hid this by fetching an allowance first. The simulator's till does not, and kept late payments for ever. | About one seed in a hundred with `--wallets`, such as 8001955 | The special case is gone. |
| Two lying validators could stamp rivals dated years ahead. Each archive sent them to all validators every 8 s for ever, in the lane for real disputes. | Reading. A test had 4,000 of 4,000 sent within 2 s. | Nothing is sent before its date. With at most β votes, rivals go at the pace of reminders. |
| Liars could stamp expired payments faster than an honest archive's budget for logged noes grows, so that real ones would not end. | Reading | Overdue payments with at most β votes have a lane of their own, limited to about half of that budget. |

For the last, a fixed pace alone was rejected: an outage that leaves β validators up can leave very many such payments. So the lane may send 500,000 at once.
The first fix for dates waited out the whole difference. Just after an outage the logs' time is stale, so honest payments looked early and waited too. The wait is now no longer than the quorum has been back.

Seed 8007960 was the simulator's own fault. Its scripted payer took an archive's receipt only if that was of a later round, and this archive had one of round 0 as well, by a liar's yes.

Reading found no way to get both proofs for a payment, release a spent point, convict an honest validator, or get a false expiry from an honest archive.

## Seeds and planted bugs

Of each thousand seeds, 850 were plain, 50 had `--disks` and 100 had `--wallets`. Before the fixes, 20 of 18,900 from 8,000,000 failed, all with wallets. Those 20 then passed, and so did 11,000 from 9,000,000,
which ran before the last change to the wait for dates. The aim of 100,000 was not reached: a plain seed takes 0.12 CPU-seconds, one with wallets 0.55, and the machine was oversubscribed.

`crates/sim/bugs.txt` has 47 bugs in the rules of format 2, from `death-one-short` on. The first 150 seeds with wallets catch 33. They do not catch these, for which no longer hunt had ended:
`vote-below-the-floor`, `first-yes-if-known-below-the-floor`, `later-yes-if-known-below-the-floor`, `drop-votes-early`, `floor-on-no-run`, `floor-on-one-run`, `bills-join-a-random-run`, `reuse-part-of-a-run`, `no-sweep-after-a-late-receipt`, `generation-on-a-no`, `quota-binds-the-bank`, `expire-beside-an-open-payment`, `holes-not-filled`, `pay-back-the-last-right-payment`.

A hunt of up to 2,000 more seeds then caught `floor-on-no-run` (seed 669), `vote-below-the-floor` (772), `floor-on-one-run` (948) and `reuse-part-of-a-run` (1,749).
It missed both of the `…-known-below-the-floor` bugs, and was stopped before it had a result for the other eight. [Plots](plots.md) were added for these.

## What remains

The first two were [fixed later](forks-and-floods.md).

- Liars can still fill the lanes for reminders and for doubtful payments. That delays the end of an honest payment which at most β validators have seen, and which its payer no longer sends.
- An account has 16,384 later votes for each archive, and a run without references can have 65,536 payments open. If all of those split at once, some would wait for an operator. This was not tried.
- The simulator's till and archive are its own shells around the product's `Order`, `Proposer` and `expiry`. The archive's index and its search for rivals do not run there.
