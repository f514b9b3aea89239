# H17. Liars or one archive held a reader back by tens of seconds

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** 29 liars' false signatures put past-perfect time 40 s behind. One liar's payments delayed the recovery of a final payment by up to 24 s. One archive made a starting reader replay the whole history.

**Cause.** The reader went on checking the bundles of convicted forgers, and held past-perfect time for them. Payments to send again, and to ask archives about, were served in order of arrival. A log was opened with the first record that anyone gave.

**Fix.** A bundle that only convicted forgers have stamped holds nothing back, and all such bundles share 64 checks a second. Payments with more than f votes are sent and asked about first; in sending the others, their voters take turns.
Until a log has passed the start, every source is asked for it from the start, and it jumps to any later record that is not after it.

Two faults that had only been read went with this. Beyond 2²⁰ open questions the reader dropped some, so that a cap could keep a final payment out of its log; and the newest had no bound at all. Questions now take a tenth of `--memory-mib`,
and the rest wait their turn in the scratch files. And once many validators had lost more votes than a reader remembers, liars could start questions at will. They still can, but only among those that come last.

**Tests.** `a_convicted_forgers_bundles_are_hardly_checked_and_hold_back_no_past_perfect_time`, `a_liars_payments_hold_up_neither_a_well_voted_one_nor_another_validators`, `a_payment_with_many_votes_goes_before_those_of_liars`,
`memory_is_bounded_and_every_payment_is_asked_about_again_and_again` and `an_archive_cannot_rewind_a_starting_reader`. `reader/liars-saturate-signature-checks` now shows a lag of 0.4 s at most, `reader/liar-starves-recovery` 2.8 s against 1.8 s, and
`reader/archive-rewinds-a-starting-reader` passes.

**Cost.** A payment for which only convicted forgers have voted is listed late or never. It cannot be confirmed without an honest vote, which lists it. A reader with a start no longer lists what was stamped in the last seal before it.

**What remains.** Liars who send only valid payments are not convicted, and their signatures are checked on the deciding thread, within their budgets. A reader reports a death only while it remembers the rivals, and a busy one may not narrow a range.
Either leaves an earlier report standing, which is still true. A validator with over 8,192 lost votes still has its head set aside until the horizon passes them, which costs time only.
