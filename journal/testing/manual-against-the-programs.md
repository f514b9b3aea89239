# The manual against the programs

**The problem.** The manual had been reworded for newcomers, and nobody had compared it with the old text or typed its new procedures since. A model that was new to the project did both, with the release build of `df7e9d70`.

## The reworded promises

`e107fc2b` was compared word by word. No promise had become stronger or weaker, and none was lost. One line stood twice. "The payer pays the same bill again" could be read as a second payment, and one "they" had lost its subject. Those are mended.

## What was typed

| Where | Procedures |
|---|---|
| An open devnet | Orders, a lost key, a fraud victim's return, tokens' scopes, the limit on outflow and its amendment, `audit --since`, settlement, cold storage (a lost disk, a lost index, unmounted, moved), a bank's backup and restore, a validator's lost disk, `--vouch-for-disks`, `wallet restore`, moving an account, and all of the shop's, the bank's and the payroll's pages |
| A closed network with TLS, formed by `member init` | A handover, adding a bank, adding and removing an archive, a validator's and a bank's new key, and a salvage |

Each gave the result that the manual promises. Not typed: systemd, S3, the upgrade from format 1, lost history, wrong clocks and evidence. The machine was too busy for any time to count.

| What the manual said | What happened |
|---|---|
| If a salvage logs `damage holds up a log`, no other archive has the entry, so find a backup or skip it. | It logs that before it asks them, and then finished by itself. An operator would have skipped history for nothing. |
| Each change begins a new `generation`, which starts at 1. | After three changes it was 1,005,005. It cannot be guessed. |
| `network show` prints the limits, and a member's nodes. | It prints its file's, so it showed the old limit after an amendment. |
| `--since` reads the history again for a statement's cut. | It takes no statement. Only the `cut` that is copied out of one works. |
| A pain.001 can name a payee by `Prxy/Id`. | Only beside an `Id`. |
| A `cancel` in an audit is a customer's. | Banks sign them too. One payment, a freeze and a return made a period of 11 confirmed payments. |

Scripts compared every link, anchor, option, route, metric, alert, run and test that the documents name with the programs, and found none missing.

## Files as people save them

Each of these was saved again in up to 71 ways, with other encodings, line ends, separators and spellings: two batches, a pain.001, a directory of IBANs, a saved cut, a file of tokens, lines of orders, a signed draft, a member's public part and a network file.
No amount, payee or token was misread. Each refusal named its row or line. Two things stay:

- `network assemble` takes any text as an archive's `address`, even an empty one.
- A file of tokens whose lines end in a bare carriage return gives no token.

The first comparison of batches showed dozens of differences, all the checker's own: a report says of a repeated row that it was paid before.

## Size

Lines are those of Rust under `crates/*/src`, with comments and blank lines, but without the lab, the simulator, the stand-in, files of tests and modules of tests. A timing constant is a `const` of the type `Duration` among them.

| Commit | Lines | Timing constants |
|---|---|---|
| `fb2e9d43` | 61,546 | 143 |
| `5de9e3f4` | 95,513 | 217 |
| `71bb985d` | 109,697 | 265 |
| `df7e9d70` | 122,394 | 294 |

The aims of 115,000 and 200 are **missed**. A search for runs of six equal lines found 23 pairs in what was added since `71bb985d`. All are signatures, lists of fields, tests or the journal's models, so none was merged.
A search for public items that nothing names found only `Wallet::begin_request`, which is part of the library's interface. So the growth is features, as it was [before](size-and-settings.md).
