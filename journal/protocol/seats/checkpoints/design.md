# Summing up the past

*This design lost to [the orderly handover](../../handover.md). [Its review](review.md) says why.*

A language model wrote this design and [its executable model](model.rs). Nothing here is built, and no person has reviewed it.

One new object, a signed checkpoint, lets nodes start without history and seats change hands. Payments keep their format and their one round trip, and never pause. Two independent rules mend KC11 and cap a bank's debit. **The number of seats stays fixed.**

Terms are the glossary's, but a node's own checkpoint needs another name. Of 150 validators, 29 may lie, 120 are a quorum, and 60 are support. A payment's *date* is its `issued_at`.

## 1. Checkpoints

A **checkpoint** is a statement with two more fields: a time T, and the Merkle root of one **row** for each account. The rows sum up every payment dated before T, which is called *old*. An old transfer is *open* if nothing yet shows how it ends. A dead payment or a cancel is *void*.

```text
received, paid, orders    the sums, and the bank's orders in force
settled, released         the lowest point neither spent nor released; released ranges above it
bills                     a hash chain of the confirmed transfers below `settled`
top, floor, generation    the highest in any old payment with a yes; `top` ignores revoking cancels
bar                       the highest end of an old transfer that did not end in round 0
loose                     old payments, with their votes, that are open, end above `settled`,
                          or end above `floor` and were confirmed in a later round
```

Most rows have nothing loose, so 14 million take about 2 GB.

Every hour an archive proposes a predecessor, a cut and T. A *signer* is a member that runs `settle` continuously, on about three cores. It follows every log, recomputes the proposal, and has its validator sign the hash. Thirty signatures by present keys **certify** a checkpoint, since one is honest. So at least 60 members should be signers.

```text
checkpoint(previous, cut, proofs, T):
    require 120 logs that are whole from 30 s before previous.T to T plus the longest deadline
    for each payment dated from previous.T to before T, or open in previous:
        if it has a receipt: add it to the rows
        else if it is a cancel, is proved dead, or is newly old with no yes in 120 whole logs: it is void
        else: it is open
    for any other old payment, a late record may add a void yes and nothing else
    add the releases, raise `settled`, and drop what is no longer loose
    refuse to sign if you hold an open payment's ending, and hand that in

whoever holds a checkpoint:
    take a receipt for an old payment only if it is open
    call any other old transfer above `settled` dead, unless it is loose and confirmed
    call a newer transfer dead if it starts below `settled`, or rivals a loose confirmed one
    take no release below `settled`
```

**Why it is safe.** A payment can be confirmed only if 31 honest validators said yes before its deadline. The 120 logs miss only 30 validators, so they show it, and it is counted or open. A late receipt with liars' hidden votes can therefore only close an open payment. Each date belongs to one interval, so nothing counts twice, and nobody needs old ids.

A checkpoint states facts, so it needs no consensus: two that differ are both true. If proposers or signers fail, only pruning and changes of seat wait.

**Starting.** An audit, an archive or a restored bank loads the rows, and reads each log from 30 s before T. Validators keep their logs until a certified checkpoint covers them, unless their disks fill. Whatever the archives lose is then summed up or still at the validators. A log with a hole sits out until T passes it.

**Pruning.** Archives may drop what is older than a period that the scheme sets, by default never. They keep every checkpoint's header, and all votes on points above `settled`, which a release may need years later. Old receipts verify as before. A rebuilt till takes no receipt dated before the history that it could read, so each id still counts once.

**A wallet that slept for a year** does this if its proofs were pruned:

```text
fetch the row, with its Merkle path and certificate
if my confirmed and pending transfers below `settled` hash to `bills`: go on from `settled`
else if my bank or an export gives a list that hashes to `bills`: adopt it, and go on
else: go on only at the owner's order, since an old bill could be paid again
```

So bills, sales' labels and deposits' names stay unique only while somebody keeps the list. A scheme that prunes must accept that weaker promise.

## 2. Seats

A **roster** is a new amendment that lists every key each seat has had, and when it ended. Each extends the one before, whose quorum signs it. Two kinds alternate. A **vacating** names some seats and a future date V. A **filling** names a certified checkpoint with T ≥ V, and may give new keys to empty seats. Their holders are *newcomers*.

```text
a vacating binds whoever held it before V, and everyone once its filling exists:
    a vacated key counts in no proof dated V or later
    a receipt, a death or support has its subject's date; a release has its latest payment's
    for whoever holds a checkpoint, a death or a release is dated T at the earliest

sign a filling only if you held its vacating before V
once you have signed or seen a filling:
    vote in no later round on a payment dated before its T
    take only checkpoints that descend from its own
if you learn a roster late, and have since counted a key that it ended: sign no more rosters

a newcomer starts each account with:
    taken: the points below `settled`, and those of loose payments that are not void
    top, floor, generation and bar from the row, and fence equal to top
it gives no yes in a later round to a transfer whose `known` is below `bar`
its log starts at sequence term × 2⁴⁰, no earlier than T plus the longest deadline
```

A validator that lost both disks or had its key stolen returns as a newcomer, so it catches up before it votes. A seat is empty for two or three hours, and counts meanwhile among the 30 that may be out.

**Why it is safe.** Format 2 rests on one fact: once a payment is confirmed or a point released, at most 30 honest seats would help a rival. With 29 liars that is one short of support. For old payments, a newcomer refuses whatever its predecessor might have had to refuse. For newer ones the old key does not count, so the newcomer resembles a validator that was down. Every honest validator that has ever voted by an outdated roster is among the 30 that did not sign the filling, so such votes are never support. After the filling, the old key may leak and 29 others may lie.

**Limits.**

- For a verifier that lacks the roster, the old key still counts among the 29.
- So it does for a payment that is open at the filling, whose points newcomers cannot help to release. Honest payments end in seconds, and operators should fill only from a checkpoint with almost none open.
- A transfer that ignores an old split vote may stay undecided, if newcomers and absent validators together exceed 30. Its wallet then waits.
- A late learner that may sign no more rosters counts as out for those, until its seat is refilled.
- Leaked keys can forge an old receipt offline, but no bank will take it. If a bank refuses a true old release, the wallet cancels those points again.

**Growing and shrinking.** A bank already joins without a seat. A member that leaves passes its seat on, perhaps to one that then holds two, and counts twice if it lies. Changing the number of seats would make the quorum depend on the date in over 100 places. So that still means forming a new network, with a pause of minutes.

## 3. A start after a power cut (KC11)

The journal's impossibility argument is right, but it chooses the wrong side. Waiting for every archive is not wholly safe either, since a vote that none heard is still forgotten. A forgotten vote makes one of 29 tolerated faults, and no wrong payment. The wait lets one silent archive stop the network.

Trusted systems assume that a signer's whole state does not go back. Tendermint's signers believe one file. Ethereum's believe one database, and may listen for their own signatures. TigerBeetle recovers a lost file from a working cluster. A certificate log that contradicts itself is retired.

```text
after a start or a pause for which the witness cannot vouch:
    ask every archive for my newest seal, and take gateways' greetings, which show my newest vote
    sign once every archive has answered, or once a majority has and 600 ms have passed
    go on asking the others; on seeing a signature that I lack, stop for good
```

**The assumption** is that if both disks go back, a majority of the archives are honest and hold a newer seal. Any majority then includes one. Pruning and expiries already trust a majority. What is lost is a pair that only a minority heard after its snapshot, if those are silent. It counts as a liar until its seat is refilled.

Gateways may all lie or restart, so they only add chances. A forgotten vote cannot be waited out, because a taken range never expires.

## 4. A cap on a bank's debit

A suspension alone bounds nothing, because one payment can be for a trillion. So validators limit the speed, and archives the total. Each bank has a `rate`, some four times its busiest, and the cap that today only raises an alert.

```text
validator: each bank has a bucket that starts empty, fills at `rate`, and holds 10 s of it
    a round-0 yes for a payment to another bank takes its amount from the bucket
    if that is short, or the bank is stopped, refuse, and never say no
    stop or resume a bank when a majority of the archives say so

archive, each second, tells the validators whether this exceeds the cap:
    the net debit, plus each point claimed by undecided payments to other banks

honest bank: an allowance's limit rises at rate/100 at most, for credits and releases alike,
    and is never over a hundredth of the bucket above the settled points
```

A confirmable payment uses 31 of the 121 honest buckets. So if all but 30 validators stop a bank within 5 s, the loss is at most the cap plus 121/31 × 15 s of `rate`, which is **about a minute of it**. While most archives are down, it grows at 3.9 times `rate`.

A validator gives each point one yes, and the bank meters the points. So no customer can empty the bucket, by splits or by round trips. Dozens of funded accounts together can, until they are frozen. Large payers need larger shares.

## 5. What was modelled

The model has one account and format 2's validator, at 6, 9 and 11 seats. The payer cheats, clocks lag, checkpoints compete, and validators miss rosters. Every retired key leaks, and new liars then turn.

In nine million random runs nothing was spent twice, both confirmed and dead or released, or left out of a checkpoint. All 22 planted mistakes were caught. Where no old payment was open, payments ended and money was freed, except under `bar` in one run of 200.

The model found four faults in earlier drafts. They gave us whole rosters, the rule of descent, `bar` and the rule for late learners. The design in `seats.md` seems to need `bar` too. Two faults showed less than once in 100,000 runs, so **more may remain** in section 2.

Section 3 was enumerated for three and five archives. Section 4 has only an arithmetic simulation. Nothing models sway ranges, past-perfect time across a change of log, signing, `bills`, tills, banks' books, honest floors, quotas, format 1 or costs.

## 6. Options that lost

- **A newcomer could only listen.** But floors never cover an account's last two runs, and later rounds have no deadline. Without a table the model fails.
- **Each line could restart every epoch,** much as Linera moves each chain. Every wallet would need a new allowance, so a bank that is down would stop its customers.
- **Whole epochs could end,** as in Sui and our upgrade. That can change the number of seats, but payments stop until the ending is certified.
- **Archives could certify.** Double spending would then rest on two machines.
- **Checkpoints could wait until nothing is open.** One bank's false floor would block them all.
- **Allowances' growth could be capped.** Round trips inflate that too.

## 7. What can be deleted

All skipping goes: the archive's `follow/skipping.rs`, `follow/offers.rs` and `writer/doubts.rs`; the bank's recovery routes, new holds and `went-back:` deposits; and holes in new cuts. Only the wallet's question to its owner stays. That is about 1,500 lines, and should remove the cause of AI1, AE2, AE5, AH4, AJ1, O6 and G6.

Formats only grow, so today's data opens, and code that reads old skips stays. The first checkpoint replays all history, so a network that has already skipped needs an export with the lost part. If over 30 logs are lost everywhere before a checkpoint covers them, there is no way on.

## 8. Size and order

These are production lines, and may be wrong by half. Tests will add as much again.

|Crate|Stage 1|Stage 2|Stage 3|
|---|---|---|---|
|protocol|500|100|500|
|audit|1,400|200|250|
|archive|550|1,500|450|
|validator, witness|350|50|600|
|bank|200|800|100|
|reader, relay|50|150|400|
|payer, wallet|0|500|100|
|cli, service|300|100|300|
|SDK, Python|0|450|300|
|**Total**|**3,350**|**3,850**|**3,000**|

It could be built in three stages.

1. **Certify.** Build sections 3 and 4, rows, signing and audits from a checkpoint. KC11 closes, loss is bounded, and audits stop growing.
2. **Start from a checkpoint.** Archives, banks and wallets load rows, and skipping is deleted. Pruning comes last, and is likeliest to overrun.
3. **Change seats.** Build rosters, counting by date and newcomers, and plant the model's mistakes in the simulator. This needs stage 2, but not its pruning.
