# One customer's open cancels stopped every bank's balances

- **Found by:** a reviewer, by reading, and shown by a tester (both models).
- **How it showed:** with one validator down, a customer split 2,100 cancels four to one. Every other bank's reads then got 503, for as long as that validator stayed down.
- **Cause:** each poll scanned every bank's open bundles, so the scan had a cap of 2,048, and beyond it no feed was fresh. Such cancels never end, and counted although no answer needs them. A second cap refused a whole bank.
- **Fix:** open transfers are filed by bank and account, and a poll names the accounts whose reads wait. Both caps are gone. See [the decision](../banks/a-poll-names-its-accounts.md).
- **Test:** `no_number_of_open_payments_holds_up_a_question_about_another_account`, and `reads_that_are_stuck_keep_no_other_account_from_being_named`.
- **Cost:** a new form of `undecided`, so banks are upgraded before archives. The decision has the cost in CPU.
