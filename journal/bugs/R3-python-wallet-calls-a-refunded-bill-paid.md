# The Python wallet calls a refunded bill paid

- **Found by:** a tester of the clients (a model).
- **How it showed:** It printed `confirmed` where `tallyline pay` said `returned`.
- **Cause:** It looked for pay-backs only if the amount differed. It also read one page, took no horizon into account, and missed a treasury's pay-backs.
- **Fix:** `has_gone_back` says yes by receipts, no by most archives' fresh lists, and otherwise the wallet waits. It also waits for a bank with a horizon before it says what can be spent.
- **Test:** `test_a_bill_can_be_corrected_once_it_has_been_paid_back` and `test_only_fresh_and_whole_lists…` in `sdk/python-example/test_wallet.py`.
- **Cost:** A repeated bill needs most archives.
