# A restored bank gave away the generation of an earlier release's freeze

- **Found by:** a tester of the fixes to the bank (a model).
- **How it showed:** two clerks froze an account in turn under `2d09edc7`. After the upgrade and a restore, an order that changed nothing and named the first freeze got 200 with the second's generation. The unfreeze that followed undid that freeze.
- **Cause:** only a new freeze writes 0 as `replaces`. An old one names the last generation, so in the archives it looks just like a limit or a key that is set to what it was. The restored bank took such an order for its copy.
- **Fix:** the doubtful form now counts as a freeze. An order that leaves a frozen account as it was adds 2⁶³ to `replaces`, and only then can it have a copy. `written_as_replaced` is the one rule for writing and for reading it.
  Refusing every repeat of such an order needed no mark, but the manual promises 200 for a repeat that still holds.
- **Test:** `a_restored_bank_gives_no_order_the_generation_of_an_earlier_releases_freeze`. `an_order_that_changes_nothing_still_fences…` shows that a new order's copy still gets 200.
- **Cost:** a repeat of such an order from before the upgrade gets 409 after a restore too. `2d09edc7` never reads `replaces`, so it reads the new orders as before.
