# A list lacked a payment from before its `caught_up_to`

**Found by** a tester of the record (a model), once in 745,000 checks.

**How it showed.** An `incoming` list had no horizon, and lacked such a payment for a moment.

**Cause.** The writer moves the logs' heads, and then announces the quorums in the new records. A question in between had the new time and the old list. Banks' feeds and the positions had the same race.

**Fix.** Those three give the time of the last announcement.

**Test.** `a_list_that_is_read_between_a_record_and_its_announcement_is_not_caught_up_past_the_payment`.

**Cost.** One more lock for each question and each batch of records. The time still speaks only of a quorum of logs. A payment that needs a vote from another log, or from a second bundle, is listed a moment later.
