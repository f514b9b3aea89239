# A4. A restarted reader skipped what validators had pruned, though archives had it

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** `follow --from` its last past-perfect time, or with no `--from`, never listed payments that both archives held, and reported past-perfect times beyond them.

**Cause.** The start was moved up to what all but f validators retained.

**Fix.** That mechanism is deleted, with `follow/opening.rs`. Every log is read from record 0, and may jump only to a record that is not after a start which
the user chose. What a validator lacks comes from an archive, as for any other hole. If nobody supplies it, the log waits, and a warning says how many logs do and
what can be done. That holds in a network without archives too.

**Tests.** `every_log_is_read_from_a_start_that_nobody_can_move`, which replaces a test that required the start to move, and `a_reader_waits_for_a_start_that_nobody_has`.
`reader/restarted-reader-loses-payments` and `promises/reader-lacks-history` showed the bug, and now pass.

**Cost.** `follow` with no `--from` reads the network's whole history before it is current. Where history is gone for good, it waits until it is given a later start.
