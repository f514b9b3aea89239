# Amendments for nodes and keys

**The problem.** A validator's or a bank's key was fixed for the network's life, so a bank whose key leaked had to give every customer a new address.
A new gateway or archive took a hand-edited file and a restart at every member. [Seats](seats.md) has the part that is not built, a new operator, and the model that both entries use.

## What can be promised

Two wishes conflict: that old receipts verify for ever, and that a retired key may sign anything. Whoever has a quorum of the founding keys can make a receipt that is dated in their time,
and no verifier that works offline can tell it from a real one. To a wallet that has only the founding file, they *are* the network. So a change of keys is hygiene: it ends the exposure of a key that is then destroyed.
A stolen key still counts among the 29. The model bears that out: with one leaked key *and* a full set of liars, 198 of 100,000 runs spent money twice, and with the leaked key alone none broke anything.

Beyond that bound, the aim was to get what is cheap and can never hurt.

| Rule for a retired key | What became of it |
|---|---|
| It counts below a sequence number that the amendment names. | That was the first design. A thief picks any sequence number, so it bounds nothing. And the validator must stall if it reaches that number before the signatures are in. |
| It counts for payments issued before a time that the amendment names. | A draft can be completed years late, and would then void every receipt since that has the key's vote. One liar can arrange that. |
| It counts in no proof with a later vote. | Honest releases mix votes that are months apart, and a liar who postdates a vote can have a receipt voided later. |
| **At most β retired keys count among a payment's yeses, and the new key itself says from when.** | Built. No honest validator gives such a yes, so the rule never fires while at most β lie, and nothing that builds proofs had to change. A liar's false date touches only its own votes. |

With all six keys of a network leaked and no other liar, money was spent twice in 50,926 of 100,000 runs with no rule, and in 10,800 with the rule on receipts. I had first put it only there.
But leaked keys can also *support* a proposal, after which honest validators confirm the payment themselves. With the rule on proposals too it was 222. Deaths and releases can still be forged, through backdated rivals.

## Decisions

| Question | Choice | Why not the other way |
|---|---|---|
| How does a running process get a new key? | All clones of a `Network` share one keyring, which only grows. | Each long-lived part holds its own `Arc<Network>`. Swapping them all would have touched every crate's hot path. |
| And a wallet? | Asking for an unknown key starts a fetch, from one gateway and then the archives. | Polling would be 14 million requests. Carrying the amendment would add 8 kB to each receipt. |
| Who signs the old log? | The new key. A seal's hash leaves out the term. | The log is stored unsigned, so the old key would have had to stay until the log was pruned, and someone would have had to remember to destroy it. |
| When does the validator switch? | At its next start. | A restart is what operators already do in turn. Switching in place meant new identities in the stamper, the feed, the listener and the witness's link. |
| Who may propose a key? | The present key must sign, and terms have no holes. | A stranger's rival draft could otherwise block a term for good, and retired keys could take a seat. The price is that a lost key needs a new operator. |
| What does a bank's ended key get? | A no, as if the deadline had passed. | After a refusal a wallet waits for an hour. After a death it asks its bank and signs again, with no new rule. A no must last, so a validator votes by a bank's key only once both disks have the amendment. |
| Do generations compare as (term, generation)? | Not at validators. | It would widen every account's row, and save no account: a thief who can sign the highest generation can sign the highest floor too. |
| Do lists of nodes change in place? | Who is let in does, everywhere. Whom an archive, a bank or a till turns to changes at its next start. | Those keep state by an archive's position. Validators must not all restart at once, so theirs change in place. |
| Is the longest deadline in the network id? | Unless it is an hour. | Two files that disagreed would disagree about validity, and so convict honest validators. |

## Wrong guesses

- I took a second signature on a seal for harmless. A statement's hash covered the signatures, so two banks got different hashes for one cut. It no longer does. Two comparisons of headers would also have shown a fork.
- A validator's table names accounts by a salt that came from its signing key. With a new salt it forgets every range. The key file now carries the salt, and the validator refuses a later key without one.
- I meant clients to fail once and pass on their next try. A till cached the failure, and never heard of the payment while the archives were down. It now waits up to 400 ms for the key.
- An unknown payee's bank hid an unknown key among the refusals, so a stranger could have probed any account's spending.
- Banks went on calling a removed archive, and signed a fresh pass for it each time.
- An hourly refresh never fires in a command, so `wallet balance` and `wallet list` showed a removed archive the pass for ever. A prompt `pay` shows it to no archive. An open till learned but went on calling, and the SDK never asked. Showing a node a pass now starts a canvass in the background, and exit waits briefly for it.
  Asking first would spare the pass one more showing, but add a round trip to a payment. Asking at every opening would cost open networks too. The price is one small request to each archive and one gateway in each such run.
- I took a peer's copy of a record for the same bytes. Under another key its signer is longer or shorter, so it did not fit the damaged place. The term now goes in the entry's first byte. Leaving out the stamps' root and padding to the lost length also passed a test, for a whole further layout.
- A validator dates a later yes by its own first one, as a proposal shows it. A thief with its old key can forge that, and provoke `two_first_yeses` under the new key. So that evidence is charged to term 0.

## What was measured

- *Real processes,* six validators on a busy machine, in a test build, at 1,000 payments a second. Seven changes of key, one with the validator's disk lost and one with the witness's: the slowest payment took 125 ms of 22,400 in one run, and 66 ms of 12,400 in another.
  The first run went on to fail: it expected the founding file alone to refuse a receipt by retired keys, which it cannot. The test now gives it a fetched file.
  While nodes were added and removed, the slowest of 4,900 took 21 ms.
- *The simulator,* with a new key at every start: 1,500 seeds passed, and none failed. Three planted bugs were each caught within four seeds. All its machines share one keyring, so only real processes test the fetching of keys.
- *`pay` with the founding file* took 67 to 134 ms in four runs after a validator's key had changed, and 92 to 162 ms before. The first after its bank's key had ended took 187 ms. The machine's load hid any difference.
- *An honest payment* has the same bytes until a key changes. After that, each vote by a later key is one or two bytes longer. Its time was not measured. A validator reads one more shared value for each batch, and a verifier for each payment.
- *Not measured:* a start after all 150 validators have changed keys, which checks 18,000 signatures more.
