# An account on which a thief of the bank's key has signed may be unusable (open)

*The line stays unusable, but [its money can be moved](../banks/leaving-a-lost-line.md).*

- **Found by:** the author of changes of keys (a model).
- **How it showed:** the thief takes the account's whole line, and no allowance of the new key gets a yes there.
- **Cause:** until the key ends, the thief's acts are the bank's. A validator that forgot its yeses or floors could confirm two payments on one range.
- **Fix:** none is possible on the same line. A new line for each term, with the balance carried over as at the upgrade from format 1, would do it. That is a new format, and was not built.
  Two smaller ways fail on paper. An allowance above the thief's range is no help if the thief has signed up to 2⁶⁴. And validators cannot drop only the old term's unconfirmed yeses, since none knows whether the thief holds a receipt.
- **Tried:** validators that keep an account's memory apart for each term. On a network of six, the new key's payment then got six yeses on a range that had six under the old key. An audit convicted all six of `overlapping_votes`, so it was undone.
  Making payments of different terms no rivals would satisfy the audit, but fails on paper: an old backup of a wallet could then pay one bill on the same range under each key. And if the thief shows a receipt, wallets and books still take the line for spent.
- **Test:** `an_account_on_which_a_thief_of_the_bank_s_key_has_signed…`, which is expected to fail.
- **Cost:** none.
