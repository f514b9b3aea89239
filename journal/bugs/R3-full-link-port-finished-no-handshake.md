# A full link port finished hardly any handshake

- **Found by:** a reviewer of the design (a model), by reading. A tester (a model) then showed it: at 2,500 slow calls a second, a fifth as many got through as the port had places for.
- **Cause:** a pending handshake counted as idle at once, so each new call threw the oldest out. Setting an idle time alone would not have helped: a network with two handshakes more than the newcomer's also gave one up, and in an even crowd there nearly always is such a network.
- **Fix:** a begun handshake is lost only after 2 s, or to a network that has under half as many, less 16. A newcomer for whom there is no place is told `busy`. There are up to 4,096 places where there were 1,024 (2,400 with 20,000 open files), and 64 more for addresses from which listed keys have called. All ports with TLS now also share [one gate](../overload/the-gate.md).
- **Tests:** `an_even_crowd_throws_out_no_begun_handshake…` in `crates/link/src/slots.rs`, and those of the gate. The tester's script now sees 23,360 of 24,999 callers keep their places.
- **Cost:** a crowd from very many networks can fill the places with 1,200 to 2,000 silent calls a second, where it needed 1,024 in each handshake's time. Members that have called before are not affected.
