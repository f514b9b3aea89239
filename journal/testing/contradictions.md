# Where the documents disagreed

A model that listed the promises of `5de9e3f4` found 22 places where two documents differed, and 22 where they promised less than the requirements.
The stronger side was to win unless that is impossible. The lead (a model) settled each by reading today's documents and the entries of the fixes. A reviewer (a model) then corrected C11 and C22, and added W19. Only C8 and C11 got new tests.
A row that starts with K is in [the verdicts](../bugs/verdicts.md).

## Contradictions

| | The stronger side | Outcome |
|---|---|---|
| C1 | Every payment ends with a proof. | It holds for transfers that reach an honest validator, and the README now says so. Nobody can prove anything of one that only liars saw. A cancel may end in a release, which frees the same money. |
| C2 | One honest archive ends a split in 5 s. | Kept, by the fixes of H9 and H13. KC14 and KT1 are open bugs against it. |
| C3 | Any archive's newer seal stops a rolled-back validator. | Kept: KL1. |
| C4 | A validator with its disk votes at once. | It cannot hold together with C3 if the witness stopped too, since two old disks look like a power cut. Safety wins, and P4 and D15 say so. |
| C5 | A freeze holds whatever happens to the bank. | Kept: KL10. |
| C6 | A wrong amount goes back, whatever the till's disk. | Kept: KL9. A request of format 1 does not carry what that needs. |
| C7 | `follow` resumes from the last past-perfect time. | Kept: A8. |
| C8 | Wallets pay with no gateway or bank. | Kept. `status` said that they cannot, and now says that they cannot in the usual way. |
| C9 | What a release stored opens in every later one. | Kept from format 1 on. Release proofs of format 1 no longer verify, since every line began anew. |
| C10 | A statement never changes. | Kept: KW16. The bank refuses where it cannot know. |
| C11 | Voided streams end in 30 s. | Kept while an archive answers. With none, a delivery node ends no stream, which is an open bug: `a_new_key_ends_a_delivery_nodes_stream…`. |
| C12 | `verify` works offline. | Kept for every key in the network file. A newer key cannot be known offline, and the help now says so. |
| C13 | A balance needs a majority of the archives. | Half is as safe, since it meets every majority, and the protocol now says half. Rust warns sooner if their number is even. [Since replaced](../archives/one-poll.md) by a majority in both. |
| C14 | `7` looks like `007`. | Kept. The SDK did so, and its README now says it. |
| C15 | A payee and a reference name a payment for ever. | A bill that was paid back in full must be payable again, so the manual now has that exception. |
| C16 | A wallet leaves a slow gateway. | Kept: KT16 and KT21. KT7 is an open bug against it. |
| C17 | One hiding delivery node costs under a second. | Kept. Seconds were seen only on starved cores. |
| C18 | Only keys cannot be rebuilt. | It was false, and the manual now names the rest. Signed drafts and sales can now be rebuilt: KL7 and KL9. |
| C19 | Validators prune only what most archives hold. | Kept by default. The hour gives way on a full disk, since the archives have those records. |
| C20 | Only premises excuse a miss. | Kept, and SECURITY.md now says so. |
| C21 | A payment from a fast clock confirms later. | Its wallet may cancel it, so that later bills need not wait. The bill is then signed anew. X11 now says so. |
| C22 | Nobody starves another client. | Kept for devices (KC4) and for one address (KS11). No fix is possible against many networks for a client that is not yet known (KS6). One customer can still use half of a bank's quota (KS7). |

## Weakenings

| Outcome | Rows |
|---|---|
| Removed by a fix | W1 (KL1), W9 (KW1, KW2), W12 (A5, KL6), W13 (KW4), W15 (KL7), W16 (KL9, KW3), W20 (KC18) |
| Partly removed, and the rest is an open bug | W6 (KT7, KT15), W8 (KC4, KS7), W18 (KS7) |
| An open bug that only full size shows | W5 (KT2 to KT4) |
| No fix is possible for what is left | W3 (KC11, KC13), W14 (KL10), W21 (KW17), W22 for a verifier that is offline (KS2) |
| By design, and it costs only time | W2, W4, W7, W10 |
| By design, and the manual says so | W11, W17 |
| By design, and no log goes back | W19 |

W19 is the no that is in no log. It is signed under a label of its own with the sequence number 0, so to the letter a validator does sign a lower number than before. But that number names no place in a log, and no verifier takes it for one.
Its time is that of the entry with which it is released, once both disks have that entry, so the time never goes back. A liar's false time on such a no is no evidence against it.
