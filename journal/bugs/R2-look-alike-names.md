# A deposit counted twice under a name that looked the same

**Found by** a tester of the clients (a model).

**How it showed.** A file of orders was sent again with a name that was padded, or had its accents stored another way. The money was issued twice.

**Cause.** Names were compared as bytes.

**Fix.** The books also keep each name's appearance, as wallets do for bills, and a look-alike is refused with 409. That holds for withdrawals, and within one run.

**Test.** `a_name_that_looks_like_one_that_was_used_moves_no_money_even_in_the_same_run` in `crates/bank`.

**Cost.** One more row for each. Two names of one account can no longer differ only in case.

**After an upgrade.** A tester of the bank's fixes (a model) saw `Wire-1`, deposited under the older release, count again as `WIRE-1`, since older books had no appearances.
The first start now reads the whole journal once and adds them, so it takes longer. `books_of_an_older_release_learn_from_the_journal_how_their_names_look` tests that.
