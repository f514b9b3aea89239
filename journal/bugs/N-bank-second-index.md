# An abandoned draft kept an added bank from starting

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A bank joined at index 3 after rival drafts had split index 2. A late signature completed its old draft. At its next start it said that its disk was another bank's.

**Cause.** The bank, `member check` and `amendment propose --add` took the lowest index that had the key.

**Fix.** They take the only index, or else the only one that is not suspended. Otherwise they refuse, and ask for `index` in the bank's config, or `--index`. The journal still refuses any index but its own.

**Tests.** `a_bank_whose_key_has_two_indexes_takes_the_one_in_use_or_asks` and `known/old-draft-stops-an-added-bank`.

**Cost.** One more key in the config. A bank that is itself suspended, and has a second index, waits for its operator at its next start.
