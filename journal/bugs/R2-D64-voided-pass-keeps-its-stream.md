# With no archive, a voided pass kept its stream

- **Found by:** a tester of closed networks (a model).
- **How it showed:** with every archive down, a delivery node went on showing receipts to a key that had been replaced.
- **Cause:** a stream ended only when its pass was judged void, and a node asked only archives.
- **Fix:** on every server, a stream ends 28 s after the last question whose answer was that the pass holds. That alone would stop every till while the archives are down, so a node that hears from none asks the account's bank.
- **Rejected on paper:** watching for revoking cancels at the node. With no archive it hears only what gateways bring, and a bank may go straight to the validators.
- **Tests:** the three named `…_a_delivery_nodes_stream_though_…`, and `a_stream_outlasts_only_a_short_time_in_which_its_pass_cannot_be_judged`. Without the fix, three were later seen to fail. The one for a good pass fails if the bank is not asked.
- **Cost:** on a closed network, a till hears nothing while its bank and every archive are down. An archive that stays behind ends accounts' streams. With no archive, a bank gets a request for each stream every 18 s.
