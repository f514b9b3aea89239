# Passing a seat on

*This design lost to [the orderly handover](../../handover.md). [Its review](review.md) says why.*

A language model wrote this design and [its executable model](model.rs). Nothing is built, and no person has reviewed it.

**A seat's new holder continues from its predecessor's own table.** No proof is counted differently, and payments never pause. **A seat whose old key lies or leaks still counts among the 29 liars.** That is not yet solved.

## Terms

Of 150 validators, 120 are a quorum and 60 are support. A *table* is what a validator remembers of its votes. A *holder* runs a seat, and a *newcomer* is the next holder, perhaps the same member. The *anchor* is the newest seal up to which the archives hold the old log whole, and the *tail* is whatever was signed after it.

A *handover* is orderly, and has no tail. Any other change is a *restore*, such as a return after losing both disks. The *reach* is the longest deadline plus 30 s.

## The rules

**1. Tables are saved.** Every day each validator signs a copy of its table, with its salt, amendments and place in the log. Archives fetch those, 86 GB in all, and keep each seat's newest two. Only members may read them.

**2. A new amendment, the succession, names the newcomer.** It needs a quorum's signatures, but not the old holder's. It also admits the newcomer to a closed network.

```text
succession = { seat, term, follows, key, link_key, name, address, anchor, stopped? }
    follows: the old holder's term
    stopped: for a restore, a time after which that holder signed nothing

sign it after a quorum's consents, unless I know a term of this seat above `follows`
a draft may skip up to 16 terms, and the highest term in effect holds the seat
a newcomer starts once a quorum says "I hold this, and have signed no higher draft"
```

Those quorums meet, so rival applicants never both start. Nothing has a due date, and a higher draft replaces a stuck one, so signing cannot deadlock.

**3. The newcomer builds its table.** This reads at most a day of one log and about two hours of the others, whatever the network's age. A *doubtful* payment is one on which the tail may have voted. A *doubt* is a new kind of entry in the table.

```text
table = the saved table, with the old log replayed up to the anchor
refuse it if it has yeses for rivals in one round
add the amendments that a quorum holds
if this is a handover: finish

read 120 other logs, whole from anchor − reach until after stopped + reach
doubtful = payments with a yes or a later vote there, dated up to stopped + 30 s,
           whose allowance holds under a bank's key that had not ended at the anchor
wait until each doubtful transfer has ended, and give the archives the proofs
for each doubtful p:
    raise generation to p's
    if p is a transfer: raise top to p's end, and set fence = top
    if p is confirmed, released or open: take its range
    if p is a cancel that is not released: add doubt(p, 0)
    if p ended in a round r above 0: add doubt(p, r)
    if p is open, since the operator would wait no longer: add doubt(p, ∞)
```

**4. Doubts limit votes.** They pass to later holders, and go when the floor reaches their end.

```text
for each doubt(p, last):
    in round 0, a transfer that overlaps p does not pass
    give p no vote in any later round
    in rounds 1 to last, abstain rather than give a rival of p a yes
```

**5. A new log begins.** Its first seal has the sequence number term × 2⁴⁰, is dated after the anchor and `stopped`, and links to the anchor. The newcomer never signs the old log, which might convict it.

```text
a reader takes the new log only once it has the old one up to the anchor
after a restore, it keeps using the old head:
    for the sway of any payment dated up to stopped + 30 s
    for past-perfect time, until it holds 120 other logs beyond stopped + reach
two items are evidence only if one holder signed both
`two_first_yeses` still accuses only the seat's first key
```

## The operator's steps

1. Stop the old validator for good. For a handover, wait until the archives have its last seal.
2. The newcomer makes keys and a draft. The other operators check the anchor and `stopped`, and consent.
3. Publish the succession, and build the table. A restore takes over an hour.
4. Start the validator and its witness, and publish a `retirement` of the old keys.
5. Destroy every old key and disk.

The empty seat counts among the 30 that may be out. There is no restore without 120 other whole logs. With six validators, all five others must sign and show theirs, so two seats that are lost together cannot return.

## Why it is safe

Every proof counts a seat once, so today's arguments hold if a seat's holders together vote like one honest validator. After a handover they do, since the newcomer has exactly the old table. That holds for any number of changes.

After a restore, only the tail is unknown. A payment needs 31 honest yeses before its deadline to be confirmed in any round. At least 30 are from other seats, and the logs read miss only 29 of those. So if the tail gave a yes in round 0 to a payment that could ever be confirmed, that payment is doubtful. The newcomer contradicts a possible vote on it only in ways that a proof has made harmless.

Liars cannot freeze an account. They can add only payments that its own signer and bank have signed, and those raise no floor.

## What remains

- **Ghosts.** A *ghost* is a yes or a later vote in the tail, on a payment for which the 120 logs show neither. **For that account alone, the seat counts as a liar.** Harm needs 30 liars and ghosts together on one account. Tails are short, unless a validator is cut off from the archives.
- **Open payments.** For a payment with a doubt, and for its rivals, the seat may count as out. Such a payment ends when 120 seats without that doubt answer. An account is *stranded* if over 30 restored seats have doubts on it, or two of six. So operators should wait for endings.
- **Old holders.** One that signs after `stopped`, or saves a false table, makes its seat a liar. Former members must be trusted to destroy their keys. A quorum of leaked keys could now also take a seat.
- **Load.** Archives learn the salts, and could crowd one shard. A liar's log could swell a restored table, so doubts need quotas, which are not designed.

## What was modelled

Twelve million hostile runs had 6, 9 or 11 seats, and 1.4 million replaced every founder. None broke safety within the bound, and 2,251 did once ghosts exceeded it. Progress was checked unless floors were false or safety had broken, with open payments included. Accounts were stranded in 40 of the six million runs that waited for endings, and in 73,456 of the others. Smaller models cover readers and rival drafts. All 31 planted mistakes were caught.

The model has one account. It omits signatures, quotas, honest floors, later yeses' dates, evidence, closed networks, format 1 and costs.

## Options that lost

**Merging the others' tables is unsafe.** One validator gives a stray yes, which no other table shows, and is replaced. A rival is confirmed by the newcomer, 90 other honest seats and 29 liars. The stray yes counts as a no, and with the liars and the remaining 30 makes support for killing it. Believing any single table lets a liar freeze accounts, and still misses that yes. Tables also name accounts under different salts.

**Certified checkpoints** summed up every account each hour, and newcomers started from those. They would have stopped old keys from counting, but needed some 10,000 lines and 60 members auditing continuously. A review found that they could freeze accounts, strand open payments, deadlock and stop for good.

**Replaying the whole old log** costs more with age. It is the fallback if no saved table can be trusted.

**Counting keys by date** is needed to end ghosts and forgive a stolen key. It changes every verifier, and cannot yet end open payments.

## Size

These production lines may be wrong by half.

|Crate|Lines|
|---|---|
|protocol|300|
|validator, chain, witness|750|
|archive|600|
|reader, relay|350|
|audit|250|
|cli, with the table's builder|900|
|SDK, Python|150|
|**Total**|**3,300**|
