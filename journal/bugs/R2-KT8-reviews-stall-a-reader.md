# Reviews of double spends stall a reader as its memory fills (open)

- **Found by:** the release check, in `heavy/memory`, where a reader on seven cores listed 1% of payments up to 1.6 s late.
- **How it shows now:** on ten cores that run passed three times in a row, at its full 8,000 a second, with gateways under 100 MiB. But the large reader's longest silence in each 10 s grew from about 40 ms to 419 ms.
- **Cause:** about half of its time goes into `disputes::examine`, by a profile. A dead payment with a yes is examined again whenever its payer gains votes, in case that convicts a validator.
  In that load nearly every payer has one. The search finds every claim whose span overlaps, and the spans of one run all do. So one turn tallies most of what the reader remembers.
- **Tried:** searching each disputed payment's own span, and not all that lies between a payer's first and last. The profile did not change, and the longest silence was 543 ms, so it was left out.
- **Not tried:** passing over the claims of the same run whose ranges are apart, or comparing a dead payment only with the bundles that have new votes.
- **Test:** `a_dispute_costs_no_look_at_the_rest_of_its_run`, which is expected to fail.
