# A passing read error destroyed a bank's only journal, or books that could not be rebuilt

**Found by** a tester of the operator's tools (a model).

**How it showed.** Q1: a bank that had lost its mirror met EIO on a closed file of the other copy. Both copies ended as zeros. Q2: a bank whose journal had lost a record met EIO on its books. It moved them aside, could not rebuild them, and in a second round deleted them.

**Cause.** Both took a read error for a loss, and gave up the bytes before anything had checked their replacement. A new mirror got zeros for what could not be read, and `mend_pages_from` wrote them back unchecked. The bank moved its books without knowing whether the journal was whole.

**Fix.** An unreadable sector is written over only if the checksums of every record in it vouch for the new bytes. A file that exists is not copied over while a record seems lost and either file has failed a read, nor ever with zeros that stand for unread bytes. A missing file is still filled with them: that overwrites nothing, the scrubber mends it once the original reads again, and to refuse would let one dead sector keep a bank down.

A bank reads its whole journal before it moves or deletes any books. If it cannot, it stops, and leaves them in place.

**Tests.** `a_passing_read_error_costs_nothing_of_the_only_whole_copy_of_a_mirrored_log` in `crates/store/tests/sectors.rs`, and `books_that_cannot_be_rebuilt_outlast_damage_that_passes` in `crates/bank/tests/service/main.rs`. Both failed without the fix.

**Cost.** A rebuild of damaged books reads the journal twice. A dead sector that holds part of a record which is lost in both copies is no longer rewritten. If another record in it then needs repair, the disk may refuse that write, which stops the bank.
