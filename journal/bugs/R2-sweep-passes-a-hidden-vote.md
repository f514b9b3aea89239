# A resumed reader lost a payment whose last vote a liar hid

**Found by** a tester of the record (a model), as a lead. A test of the reader then showed it.

**How it showed.** A payment lacked one logged vote, and the archives had its receipt. A reader that had read every log reported a past-perfect time far beyond it before it asked them.

**Cause.** A sweep counted only votes that the reader had missed, and not those that are in no log.

**Fix.** It counts β hidden votes too, as every other question about receipts does.

**Test.** `nor_does_it_leave_behind_a_payment_whose_last_vote_a_liar_keeps_out_of_its_log`.

**Cost.** While most archives are down, a pending payment within β votes of a quorum now stops the past-perfect time after 15 to 25 s.
