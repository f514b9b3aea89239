# A shorter manual, and reading the code again

**Problem.** The README, the changelog and `docs/` had 43,200 words by `wc -w`, against an aim of 30,000. Trimming sentences had gained little.
The code was also to have no import circle, no word with two meanings and no comment that is a riddle.

## The manual

The rule was to cut what something else already states, and to point to that. **It gave 37,900 words, so the aim is missed.**

| Page | Before | After | What now holds the rest |
|---|---|---|---|
| `protocol.md` | 12,789 | 10,649 | The wire module, `/openapi.json`, and the headers of the teller, the proposer and the watch |
| `operations.md` | 7,388 | 6,504 | The bank's `/openapi.json`, the alerts' summaries, and `later_quota.rs` |
| `lab.md` | 1,538 | 827 | `--help`, and the report's comments |
| `CHANGELOG.md` | 2,252 | 1,742 | The pages that it links to. Fixes that no user sees were dropped. |
| `auditing.md` | 1,630 | 1,283 | `--help` |
| `architecture.md` | 1,774 | 1,515 | The relay's module headers |
| `configuration.md` | 1,660 | 1,416 | Its introduction, for the three keys that every role has |

One price is that the messages of links can no longer be implemented from the document alone. A wallet, a till and a verifier need none of them.

These would have come nearer to 30,000, and were turned down.

| Option | Words | Why not |
|---|---|---|
| Point to `vectors/` and the Python wallet for sections 3 to 8 | About 5,000 | The black box and the SDK are independent checks only because they follow the document. |
| Drop the recovery procedures, or move them to `deploy/` | About 2,000 | Each guards against a loss. Moving them shortens nothing. |
| Drop the glossary | 1,600 | It is the only place where a newcomer can look a word up. |
| Drop everything about format 1 | About 2,200 | Networks have yet to upgrade. A later release can. |

Each name in backticks was searched for in the source, and the alerts, the crates' layers and the rules for voting were compared with it. The procedures were not run again.
That found an incomplete list of what the network id covers, a doubled sentence, a doubled line, and `--help` texts that predated closed networks and new keys.

## Import circles

A script followed every `use` and `import`, and listed the circles among modules of the same parent. Python has none, and neither have the crates. Rust had 28, and TypeScript one.

A first pass broke ten, and guessed that the protocol's 15 modules and the archive's 7 needed a redesign. That was wrong: moving a handful of types was enough for each,
such as `Invalid`, `Reference` and `Sight`, or the archive's caches. The crates' public paths stayed the same. TypeScript's circle is gone too. What is left:

| Where | Why it stays |
|---|---|
| `sim` | The world holds the nodes, and each node acts on the world through a `Context`. Breaking that needs a trait between them, with one implementation. |

The script does not count a module and its own children, nor a call of a method that another file defines. CI does not run it.

## Words

| Word | Its second meaning | Now |
|---|---|---|
| Release | A validator's signed entry; a reader's forgetting a bundle; giving a lock back | Publication; let go; unlock |
| Credit | What a link may have unanswered | Allotment |
| Feed | A validator's log as readers get it | Served log |
| Run | A sorted file of an index, or of an audit; some entries of a log | Layer, spill; portion |
| Line | A queue in an archive or a payer; the forgers' part of a relay's intake | Queue; track |
| Topic | A key of the wallet's index | Dossier |
| Round | A scrubber's pass; a batch of work; a try at fetching a body | Scan; batch; wave |
| Head | What a bank's books know of the whole bank | Overview |
| Generation | Half of an archive's cache | Half, span |
| Proposal, mark | An amendment's options; a payment in an audit | `DraftArgs`; `Contender` |

These keep a second meaning, since a stored format, a public name or the field's own usage has it:

| Word | In the glossary | Also |
|---|---|---|
| Order | An instruction to a bank | A till's sale; before, after or concurrent |
| Hole | In an account's line | In a log |
| Line | An account's points | A row of text or of a statement |
| Transfer | Any payment but a cancel | A deposit or a withdrawal, in the bank's API |
| Head | A reader's last record | The first part of a stored record |
| Run | Payments signed together | The ending of a layer's file name; one run of a program or a test |
| Cut | One head for each log | To make a bundle; a fault of the network |

A few internal names are left too: the relay's `ROUND` is a round trip, a reader's `credit` is a log's budget, and a gateway's `POINTS` are reputation.

## Comments

Some 6,500 comments are new since format 1. Those in the crates' and the SDK's source were read, but not those of tests, the explorer or Python. None is a diary.
The usual riddle is a sentence whose subject is "it" or "one", with a reason and no conclusion: "A longer one would cost the link."
About 350 were rewritten to say what the code does, and then why. Many short comments still say "it" for the item that they stand on, or "the same" for the item above.

## Invariants

`chain`, `gateway`, `link`, `migrate`, `reader`, `wallet` and `witness` had no assertion at all. Two were added: a new statement's positions sum to zero, and a reader lists a payment before it confirms it.
Two that look obvious must not be asserted, since they fail once too many validators lie: that a dead payment is never confirmed, and that a timestamp lies in its sway range.
That a validator's yes takes only free points, and that a bank's limit never falls, are left to the simulator's judge and the tests.

## Duplicates

A search for runs of six equal lines found 208 pairs, of which 178 are alike only in shape. Many others are a struct's fields, a handler's arguments or a trait's methods, or are second implementations on purpose.
Several tests repeat a dozen lines of set-up. None of the dozen pairs that were read repeats a rule of the product, so nothing was merged.
