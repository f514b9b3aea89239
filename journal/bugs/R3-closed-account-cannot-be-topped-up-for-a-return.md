# A closed account could not be given the difference for a return

- **Found by:** a tester of the bank (a model).
- **How it showed:** a mule had spent 400 of 1,000 when its account was closed. The deposit that the manual advises got 409, so the victim could never be paid in full.
- **Cause:** a closed account takes no deposit, so that wages are not stranded in it.
- **Fix:** it takes one whose name begins with `for-return`. Taking every deposit would lose the refusal on which a core system relies.
- **Test:** `a_closed_account_can_be_given_what_it_lacks_for_a_return_and_nothing_else`.
- **Cost:** none.
