# Attacks on the wallet's turn

A review of [a bill's turn](../wallets/taken-points.md) in Rust and TypeScript, by a model that did not write it.

## Shown by tests

- [A liar's hidden vote stranded a swept balance](../bugs/N-wallet-hidden-vote-ends-a-cancel.md). Fixed for cancels, and open for dead payments.
- [Two ways in which a wallet never caught up](../bugs/N-wallet-never-catches-up.md). Fixed.
- [Copies that sign the very same payment](../bugs/N-wallet-same-instant.md) can pay a bill twice. Open.

## Only reasoned

- No other double payment, and no refund beyond its sale, came of a kill between any two entries, a held payment, a rising limit, or a short list.
- An expired request was refused with "nothing was paid", which an old copy cannot know if no honest archive answers. It now says that the wallet
  knows of no payment. A customer who then pays a new request may still have paid the old one.
- The languages differ in four ways, none of which pays a bill twice. Rust takes an empty folder for a lost one, while the SDK takes an empty
  journal for a new one until it meets a payment. Only the SDK takes proofs of death from gateways. Its floor never passes points that only dead payments
  released. When an old copy's refund dies of one with its number, Rust answers with that one and the SDK throws `dead`.

## Changed tests

- The state, disk and SDK tests that replaced those of the deleted question to the archives are as strict: each still asserts the first payment's
  id or that nothing was signed, with archives as slow or slower. The histories that were dropped can no longer be signed.
- The test of the floor asserted the bug, and is now stricter. That of 1,200 payments no longer bounds what is in flight, which is a recorded cost.
- The end-to-end audits add the wallet's own sweeps to their count, and `assert_paid_back` leaves out sweeps and dead pay-backs. They would miss a
  needless sweep, but not a wrong payment. `a_wallet_needs_no_archive_to_pay_many_bills_at_once_or_after_it_is_opened_again` would catch that.
- The test of a suspension now expects a wallet to be held up by its refused payment. That is a recorded cost.
- The black box excuses only a snapshot's payment that was dead when signed, and sweeps by a wallet that went back. The promises' judge leaves out only
  payments to oneself. The two scripts keep their faults and assertions. Nothing had to be put back.
- Three of the SDK's checkout tests counted a restored wallet's payments, and passed only if they did so before its sweep. They now count after it,
  and leave the sweep out.
- This review changed the two tests of a cancel that wins without a quorum. They now also demand that it stays open until the bank's word.
