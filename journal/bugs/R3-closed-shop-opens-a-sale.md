# A closed shop went on opening sales

**Found by** a tester of the clients (a model).

**How it showed.** A running till did so for a minute. `tallyline request` did so for good if its bank was 150 ms away, even after it had once been told.

**Cause.** The bank's word counted for 63 s, was awaited for 250 ms, and was not saved.

**Fix.** It counts for 5 s, is awaited for 2 s, and a closing is saved, in both tills. See [A till says only what it knows](../wallets/what-a-till-knows.md).

**Test.** `a_closed_shop_opens_no_sale_five_seconds_later_nor_after_a_restart_with_no_bank`, and its twin in the SDK.

**Cost.** A till that is selling asks its bank up to once in 5 s, and that sale waits for the answer. A till's folder has a new note, and an SDK journal a new entry.
