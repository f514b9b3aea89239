# A bank that was upgraded from a backup forgot what an account had paid

**Found by** a tester of upgrades and restores (a model).

**How it showed.** The backup predated the account. Opened again by its operator, it had no `paid_before`, so a wallet's backup paid an old bill again.

**Cause.** `migrate` opened only the accounts that the journal had open.

**Fix.** If the log shows that the journal is an old copy, every account that has paid is opened. What it had spent of lost deposits is kept out of its allowance until the operator has withdrawn it.
Format 1's markers name the other accounts, and what is sent to those waits for their openings and does not go back.

**Test.** `test_a_bank_that_has_lost_its_disks_is_upgraded_from_its_operators_records` in `upgrade/test_mishaps.py`.

**Cost.** A new kind of fact in the journal of such a bank. Any withdrawal counts toward the overdrawn amount, whatever its name.
