# After an outage, live payments died behind expired ones (H12 and KC2)

- **Found by:** a tester under stress (a model). KC2 is a benchmark's run of the same shape, with 40,000 deaths.
- **How it showed:** an outage left 160,000 expired payments. A third of the 600 that still had over 2 s to live died while those were being ended.
- **Cause:** both kinds were one backlog, served in the order of arrival, in three places: the courier's timers, a gateway's places for HTTP requests, and the relay's intake.
- **Fix:** the courier and the intake serve the expired last. The intake keeps an eighth of the backlog's room for senders that have nothing else, so nobody can stop another's payments from ending.
  Over HTTP the expired have places and a window of their own.
- **Tests:** `the_backlog_s_room_goes_to_payments_that_can_still_be_confirmed…`, `a_backlog_that_can_still_be_confirmed_goes_before_the_expired…` and `expired_payments_take_no_room_from_the_rest_of_the_backlog`.
- **Cost:** proofs of death come later by the time that the live backlog takes. Waiting copies may hold half of a gateway's connections, where they held three eighths, and the intake has one more bounded queue.
