# A caller's hang-up made a restored bank abort at every statement

**Found by** a tester of the bank's fixes (a model). M13's fix brought it.

**How it showed.** After the loss of both disks, a statement's caller hung up while a line's move was being journaled. The bank aborted at that statement and at every later one.

**Cause.** The next request skipped the daybook's catch-up, worked out the same move, and journaled it again. The index then got one key twice.

**Fix.** Every request brings the daybook up to the journal before it asks what is needed. The daybook also passes over a move whose line has gone, so such a journal can be read.

**Test.** `a_move_that_is_journaled_twice_is_made_once` in `crates/bank`. The hang-up itself is a race, and only the tester's script tries it.

**Cost.** A repeat of an old statement now waits for two turns of the writer, and for the daybook to catch up.
