# Silent calls shut out those who shared their address

**Found by** a tester of polls and restarts (a model), on real processes. No release had it.

**How it showed.** One client opened 1,200 silent connections a second to an idle gateway. Nearly half of the handshakes from the same address were refused, as they would be behind a carrier's NAT.

**Cause.** To let begun handshakes finish, [the gate](../overload/the-gate.md) made a pending one give way only after 2 s. That also protected calls that had sent nothing, on which no work had been spent.

**Fix.** A call whose hello has not come gives way after 50 ms, if its own address has used up its share. Between addresses nothing changes, so an even crowd on narrow lines still throws nobody out. With no time at all, the newcomers of a real crowd would throw each other out before their hellos were read, and get a bare hang-up for the alert.

**Cost.** While its address's places are full, a caller whose hello was lost on the way may have to dial again.

**What remains.** By arithmetic, filling an address's 1,024 places now takes 20,000 silent calls a second. A neighbour that sends real hellos and then stalls still keeps each place for 2 s.

**Test.** `a_mute_call_gives_way_to_its_neighbour_and_a_begun_handshake_does_not`, in the link's slots.
