# An archive's skips, mending and readiness

Run on `bad96f44`, with release programs as separate processes, against what `2cafb0dc` changed.

## Found

- **A refill skips whole records whose bundle is at a validator that is only away.** One archive was empty, the other had one bit flipped in a sale's bundle, five validators had pruned that, and
  the sixth was down. With `skip_lost_history = true`, five logs skipped a record that the other archive had. When the rotten disk was replaced too, the sale was pending with one vote in both.
  Only a salvage waits for such a validator. It showed in two runs of two, and not with the validator back or without the option.
- **A refilled archive's exceptions end without a death that it had given, and with no `horizon`.** One validator and the other archive were down. It showed with a vote split three to three, and with
  a dead payment whose only vote was that validator's, once each, and not with the validator up. The horizon goes to the payee's bank, if to any, and the death to the payer's.

## Held

- Eleven validators that prune after a second, of which two were killed or paused. In twelve rounds an archive came back empty, on a backup, on a backup with its clock ten minutes behind, or with
  nine flipped bits and no index, with and without the option. It was ready within 5 s, denied no sale, gave no short total without a `horizon`, and made no hole.
- Two archives, each with rot in a different open bundle, were started together. Both mended themselves and started again in the same process, twice.

## Leads

- Started two seconds apart, those two archives both exit, three times of three: each makes its one attempt while the other is down. The message names the salvage, which was not tried.
- Not run: lying validators, a bank restored from the short feed, the time to readiness with very many open bundles, and `settle --skip-lost-history` while only some archives have skipped a bundle.
