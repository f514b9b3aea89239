# Z3. Lying validators stalled every gateway with large frames

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Six liars of 31 sent answers to no bundle, of a megabyte each. At 200 payments a second, half of the payments took over 1 s.

**Cause.** All of a relay's links share one thread, which read and decoded whatever came, with no budget.

**Fix.** Each link is read at a bounded rate, 40 MB a second divided by the number of possible liars, whether or not its frames were asked for. Frames
and connections are charged too, and the budget outlasts a connection. Hanging up on unasked frames would not do, since a liar can send the longest
honest answer every time. Frames over 16 kB are decoded on another thread, and an answer for more payments than a bundle holds ends the link.

**Tests.** `relay: a_liar_is_read_no_faster_than_its_share_however_it_cuts_its_frames` and
`an_answer_for_more_payments_than_a_bundle_holds_ends_the_link_and_never_reaches_the_relay`. They have not been run without the fix. The slowest payment of
`overload/garbage-from-validators` took 4 to 7.5 s before, and 268 ms after.

**Cost.** With 150 validators, a gateway takes at most 1.4 MB of answers or 11 MB of bodies a second from each. At the peak it needs some 50 kB.
