# Attacks on the archives' fixes for liars

These attacks were on the fixes for forkers' votes, future votes, [repeated copies](../bugs/H4-repeated-stamps-and-copies.md) and [padded histories](../bugs/H6-padded-history.md), and on
four smaller ones to audits, gateways and the SDK. All ran on real processes, on a busy machine. Two found bugs, which were open when this was written.

## Found

**A liar's first record gets past the fix for forkers** (B11, D8). If record 0 names a predecessor, an audit takes none of that log. An archive checks a link only against an earlier seal, so it has no evidence, and
counts the liar's votes as an honest validator's. One validator of six was away during a payment. Both archives confirmed it with five votes, and 24 s after that validator's return an audit
of a cut had it pending, in 3 runs of 3. With a later broken link instead, or with none, the audit confirmed it, in 2 runs each. So it did when the liar's clock went back.

**Forged copies of one payment stall an archive's writer** (D29). One liar of six stamped a bundle every 0.9 s, with 250 rivals and then 774 forged copies. Within about a minute an archive confirmed honest payments
2.2 to 3.0 s after their receipts, in 4 runs of 4. With forgeries of different payments the longest wait was 0.4 s. By the code, `remove_forgery` walks all the
other copies once for each forgery, and the rivals use up the review's work before it can set those copies aside.

## Held

- **Liars by chance.** Two liars of eleven stamped valid, forged and left-out copies of some 400 payments and rivals, and stamped old bundles again. About 100 receipts with their future votes were posted, and archives were
  killed by chance, with small checkpoints. In 5 runs of 45 s, each archive's histories had every valid payment once and no forgery, and incoming lists had exactly the confirmed. Both archives
  agreed, served every proof and accused only the liars, and the payee's bank credited the exact sum. Searches by reference were not checked.
- **The scripts that first showed the bugs** all passed: `reader/lost-payment-is-never-settled` 5 times; `promises/forkers-votes-stop-resending`, `storage/cut-from-two-sources`, `storage/export-past-a-hole` and
  `wallet/sdk-added-bank-waits` twice; and once each `storage/confirmed-payment-refused-for-good` and `wallet/empty-reference-pays-twice`. So did `bank/padded-history`, `bank/liars-copies` and `bank/journal-filled-by-a-liar`.
- **The five new or changed end-to-end tests** passed 6 times each.

## Changed tests

Those of `disputes.rs`, `paying.rs`, the black box's overload check and the double voter's test in `greedy.rs` are as strict as before. The other changes to `greedy.rs` were not read.
`forgeries_in_the_name_of_a_pay_back_…` no longer shows the bank a page of forgeries, so it tests less. It would not notice a bank that began to read histories again and stopped at an empty page. A proxy now pads every history that the bank might ask for.

## Leads, from reading only

- One thread checks every signature of a bundle that few validators stamped. Many liars at once were not tried.
- A forged copy that is set aside before its own review convicts its voter of a double vote, but not of an invalid one.
- The SDK stops at the first amendment that lets a bank clear, so a stale archive that answers first can hide a later suspension.
- Piecing a log together was not tried with a lying source.
