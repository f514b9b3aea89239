# A restore credits a payment that an earlier release had swallowed

- **Found by:** a tester of the fixes to the bank (a model).
- **How it showed:** under `2d09edc7` a deposit of 100 swallowed a payment of 1,000, and the operator deposited the other 900. The balance was 1,000 after the upgrade, and 2,000 after a restore.
- **Cause:** only the bank's journal says that the two were counted once. The archives have three payments that add up to 2,000.
- **Not fixed.** A restore is a function of the archives, and the same three payments stand for three different books. The balance was 1,000 if the old bank met the deposit first. It was 1,900 if that bank had been restored and met the payment first. It is 2,000 if the payment reached the bank only after the upgrade. So no rule for reading them keeps every balance.

  | Option | Verdict, by reasoning |
  |---|---|
  | Count both at the upgrade | The restore then changes nothing, but the upgrade pays the 1,000 instead, at every such bank and unasked. |
  | The upgraded bank signs an order for each such pair | It adds the missing fact, for a bank that still has its journal. But a restored bank may meet the payment before that order, so a credit and its event would have to be taken back. And earlier releases stop at an order that they cannot read. Not built. |
  | **Count all that was signed, and tell the operator** | Chosen. Where nobody made up the difference, this gives the customer the money that was swallowed. |

- **The operator's step** is in the changelog: find the pair among the events, freeze, restore, withdraw, unfreeze. On real processes the balance was 1,000 after that, and after a second restore.
- **Test:** `a_restore_keeps_the_balance_where_an_earlier_release_counted_unequal_amounts_once`, which is expected to fail.
