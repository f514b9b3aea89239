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

Ten are gone, in `archive`, `bank`, `cli`, `link`, `paperwork`, `reader` and `store`. Each took moving one or two items. These are the main ones that are left:

| Where | Why it stays |
|---|---|
| `protocol`, 15 modules | `Network` verifies amendments, and every format is verified against a `Network`. Breaking that means splitting the type. |
| `archive`, 7 | `Store` holds the caches and state of the modules that read it. |
| `service`, 7; `relay`, 7; `sim`, 16; `lab`, two of 3 | Each needs types moved across many files. |
| Pairs in `archive`, `bank`, `cli`, `gateway`, `payer`, `sim`, `validator` and `wallet` | Most were being changed for other reasons. |
| The SDK's `ledger.ts` and `old-line.ts` | One direction imports only a type, so there is no circle at run time. |

## Words

Three types took a word of the glossary, and were renamed: the store's `Round` to `Scan`, the command line's `Proposal` to `DraftArgs`, and the audit's `Mark` to `Contender`.
These still have a second meaning, mostly in a stored format or a public name:

| Word | In the glossary | Also |
|---|---|---|
| Order | An instruction to a bank | A till's sale; before, after or concurrent |
| Release | The proof that frees points | A validator's signed entry |
| Hole | In an account's line | In a log |
| Credit | Raising a limit | What a link may have unanswered |
| Run | Payments signed together | A sorted file of an index |
| Line | An account's points | A queue; a row of text |
| Transfer | Any payment but a cancel | A deposit or a withdrawal, in the bank's API |
| Topic | Of an amendment | A key of the wallet's index |

## Comments

Some 6,500 comments are new since format 1. About 300 that stand inside the product's functions were read, and the others only searched. None is a diary.
The usual riddle is a sentence whose subject is "it" or "one", with a reason and no conclusion: "A longer one would cost the link."
28 were rewritten, in `archive`, `audit`, `bank`, `cli`, `paperwork` and `reader`. Others remain, most of them in `relay`, `payer` and `wallet`.

## Invariants

`chain`, `gateway`, `link`, `migrate`, `reader`, `wallet` and `witness` had no assertion at all. Two were added: a new statement's positions sum to zero, and a reader lists a payment before it confirms it.
Two that look obvious must not be asserted, since they fail once too many validators lie: that a dead payment is never confirmed, and that a timestamp lies in its sway range.
That a validator's yes takes only free points, and that a bank's limit never falls, are left to the simulator's judge and the tests.

## Duplicates

A search for runs of six equal lines found 208 pairs, of which 178 are alike only in shape. Many others are a struct's fields, a handler's arguments or a trait's methods, or are second implementations on purpose.
Several tests repeat a dozen lines of set-up. None of the dozen pairs that were read repeats a rule of the product, so nothing was merged.
