# The manual, read by a newcomer

**The problem.** The manual is for an engineer at a bank who has read nothing else. It had been shortened so often that many sentences had lost their subjects, and their authors could no longer see that.

**The method.** A model that had seen no code, glossary, protocol or journal read these pages at `48ed86a5`, in this order, and marked each sentence that it could not understand from what came before.
It then read the glossary, the protocol and the parts of the code concerned, mostly their comments, and rewrote the marked sentences and some of their neighbours. The marks are model-labelled, from one reading.

| Page | Sentences marked | Words before | Words after |
|---|---|---|---|
| `README.md` | 12 | 1,681 | not rewritten here |
| `docs/architecture.md` | 37 | 1,691 | 2,256 |
| `docs/first-steps.md` | 35 | 1,685 | 2,187 |
| `docs/operations.md` | 82 | 5,810 | 6,887 |
| `docs/recovery.md` | 73 | 4,857 | 5,771 |
| `docs/auditing.md` | 36 | 2,295 | 2,721 |
| `docs/privacy.md` | 19 | 962 | 1,163 |
| `docs/bank.md` | 22 | 1,374 | 1,639 |
| `docs/shop.md` | 19 | 1,037 | 1,307 |
| `docs/payroll.md` | 15 | 1,487 | 1,674 |
| `docs/promises.md` | 27 | 2,354 | 2,696 |

Two of the 365 marked sentences in `docs/` stand unchanged, since the text before them now explains them. A script checked that no heading or code block changed, and listed every number, name and link that a page lost or gained.

## The commonest kinds of trouble

They are in the order in which they seemed commonest. They were not counted.

1. **A pronoun in place of the subject.** "It", "one", "that" and "so it does" stood for a node, a payment or a whole clause, often where two were in view.
2. **A term that only the glossary or a later page defines:** horizon, floor, hole, feed, label, mark, release, format 1. Some have two meanings, such as period, hole and statement.
3. **A rule without the danger that it guards against.** Generations, excused archives and the refusals of a cut-off each became clear once the danger came first.
4. **A verb or an adjective without its object:** an archive "names", a log is "level", an edge "leaves", a validator "hears".
5. **Several cases in one paragraph,** which are now lists.

## Three examples

| Before | After |
|---|---|
| Neither they nor banks take an absence from an archive of an earlier release. | When an archive of an earlier release says that it has no such payment, upgraded wallets, tills and banks do not count that answer. |
| The second does not count a slow line's handshakes, which `connect()` gets done beforehand in both libraries. | The promised 1 s does not include the TCP and TLS handshakes on a slow line. In both the Rust and the TypeScript library, `connect()` makes those beforehand. |
| A begun batch that only lacks money or its bank's leave gets a new one. | There is one exception. If an earlier run has begun the batch, and this run is refused only because the account lacks the money or its bank does not allow the payments, it does write a new report. |

## What is left

- The code contradicted no marked sentence that was checked against it. One was incomplete: a payroll file with no last line end is refused for any final amount in minor units, and a line end will do in place of `--total`.
- Two first rewrites were wrong, and the code corrected them. One refused the column `amount` only beside a currency *column*, and the other made an upgraded balance always *one* deposit. Spelling out a short sentence invites such guesses.
- Some sentences were spelled out from the protocol or from their own wording alone, such as those about a stolen bank key, a forked export and a damaged bank journal. No procedure was run.
- No second newcomer has read the result, and unmarked sentences are as terse as they were.
