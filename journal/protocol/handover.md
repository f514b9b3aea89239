# A seat passes to a new operator with its data folder

**The problem.** A trial of the product as a scheme's operator showed that no member could ever leave. A validator could change its key, but not its name, its address or its operator.

## Three designs that lost

Models wrote each design and its executable model, and other models reviewed the last two.

| Design | Idea | Why it lost |
|---|---|---|
| [Keys that count by date](seats.md) | The newcomer audits the other logs, and the old key counts for no new payment. | It changes whatever counts votes, in three languages, and audits from the first record. |
| [Checkpoints](seats/checkpoints/design.md), with its [model](seats/checkpoints/model.rs) | Certified hourly sums of every account, from which a newcomer starts. | [Its review](seats/checkpoints/review.md) found that it can double a restored bank's money, freeze and strand accounts, and deadlock. It needed some 10,000 lines. |
| [The predecessor's table](seats/own-table/design.md), with its [model](seats/own-table/model.rs) | Archives save each table daily, and a newcomer covers the lost tail from the other logs. | [Its review](seats/own-table/review.md) found that a restore can spend money twice, and turns a silent seat into a lying one. It needed some 3,300 lines. |

Findings 6 and 7 of that last review say what is left: copy the folder, and let the amendment for a new key carry a name and an address. That is what was built, in about 500 lines of the product.
A seat that has lost both disks, forgiving a key that lied, and changing the number of seats are all still unsolved.

## Decisions

| Question | Choice | Why not the other way |
|---|---|---|
| Does the holder stop before or after the amendment? | After. It votes while operators consent. | If it stopped first, the amendment could name its last seal. But the seat would be empty for days, and with six seats one more absence would stop both payments and the amendment. |
| How is a stale copy known? | The halted validator leaves a file with its signature on every entry, and `--take-over` checks the log against it. | The review relied on the archives' newest seals. They trail the validator, and once the amendment is known nobody fetches from the old holder at all. So a copy from a moment before the halt would have passed, and lost votes. That check stays, as a second guard. |
| How does the holder know that its own disk is whole? | It starts again, and writes the file where it would have begun to vote. | A running validator has entries in flight, and one that was down at the publication needs the start's checks anyway. So there is one path, and two old disks end in `HALTED` with no file. |
| Who signs the inherited log? | The old holder, once, for all that it retains. That is 66 bytes an entry. | If the newcomer signs it, a doctored folder convicts the newcomer. The review left those entries to the archives, but see the first wrong guess. |
| How does the salt pass? | In that file, and from there into the newcomer's key file. | A key file with no salt could already not start a later term. So a newcomer cannot skip the check, and no new flag or state was needed. |
| Whom does a witness admit? | Only the holder that its config names. | It admitted the seat's newest key. The old witness would then have shut out its own validator, which needs it in order to leave, and let in a stranger. |
| A new subject, or the old one? | The subject and topic of a new key, with a tag of its own when it has an address. | With one topic, a handover and a new key for the same term are rivals by the rule that exists. Earlier amendments keep their bytes. |
| Whom does evidence name? | A holder only if it signed every item. | See the second wrong guess. |

## Wrong guesses

1. *The archives have the inherited entries.* They lack at least those that were on disk and never published, and the follower of a log cannot pass a missing record. With the old holder no longer dialled, that log would have been stuck for good.
   Having the old holder serve until the archives were level fails as soon as one link breaks, since it is redialled at the new address.
2. *Only `two_first_yeses` can accuse the wrong holder.* Evidence was charged to the oldest key in it, which protects a later key from an earlier one. But a newcomer can just as well sign a rival of its predecessor's honest yes, and so convict the predecessor. Evidence by two holders now accuses the seat alone.
   So do two yeses for rivals in a later round, since a validator repeats such votes from its table.
3. *Retiring the link key shuts the old holder out.* That covers the links that it opens. Gateways and readers had opened theirs to it, and would have gone on sending every payment to a holder that simply kept running, and none to the newcomer. They now hang up.
4. *The signatures bind the log.* A seal's hash leaves out its term, and the term is how the newcomer tells its own entries. So `--take-over` checks every term too.

## What remains

- The old holder knows the salt, and could aim accounts at one shard of the newcomer's table.
- The newcomer trusts the inherited table. A false one makes the seat a liar, which the seat already was. Evidence from that has an old key in it, or is of a later round, and so does not name the newcomer.
  A log could be crafted to replay differently at two starts, and so make a newcomer follow its own no with a yes. [That is fixed](../bugs/R3-crafted-log-replays-two-ways.md).
- Archives and readers keep one piece of evidence of each kind for a seat, whoever held it.
- The witness had no copy of the signatures, [and now has](../bugs/R3-newcomers-lost-disk.md).

## What was measured

The stories `all-founders-leave-…` make seven handovers among six validators: each founder in turn, and then the last newcomer again. Each is under a load of 2,000 payments a second for 20 s, from clients that start with the founding file.
Three stale copies are tried before the true one. One founder's key signs yeses for both sides of a double spend at each handover, while its validator votes honestly. All ran on four cores of a busy machine, in a test build.

| Run | Confirmed | Slowest payment of each load | Seat empty for | Verdict |
|---|---|---|---|---|
| Open network | 280,000 of 280,000 | 187 to 543 ms | 3 to 13 s | Held |
| Closed, six handovers, at a load average of 480 | 240,000 of 240,000 | up to 6,603 ms | 3 to 21 s | Failed on time. Five validators reported a slow disk together, before that load's handover was published. |
| Closed, while the machine was out of memory | 261,225 of 280,000 | | | Failed. The whole network stood still for two minutes before the first handover. |
| Closed | 280,000 of 280,000 | 264 to 548 ms | 4 to 16 s | Held |

The slowest payments were often near 540 ms, which is one retry. In a further run that showed each second, the only such payment was in a load's first second, after three seats had changed hands. Its clients had probably yet to fetch those keys.
No second of a handover had one over 280 ms. In lighter runs, the slowest of a load took 198 ms with no event, 154 with a restart, 166 with a new key, and 139 to 221 with a handover.

The story `a-seat-passes-from-a-holder-that-hears-nothing` failed with each of five planted mistakes: gateways do not hang up, readers do not, the copy is not checked, the newcomer signs the old log, and it repeats an old vote.

*Not measured:* a log of an hour at the peak, where each side reads 720,000 entries and signs or checks each, and 150 validators.
