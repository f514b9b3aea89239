# A connection that a firewall had forgotten was kept for 16 minutes

- **Found by:** a tester who recorded clients under faults (a model). Gateways never dialled the validator again, and when another stopped, none had a quorum.
- **Cause:** a silent link was given up only if a new connection failed too. The gateway's `STILL_HERE` left bytes unacknowledged, which keeps TCP's keepalive from running.
- **Fix:** a link whose client dials again fails once the peer's machine has taken no byte for 5 s (`Link::fail_if_forgotten`, which `Link::stranded` includes). That covers gateways, readers, wallets and a validator's link to its witness. Edges, delivery nodes, couriers and the links to archives already had limits on silence, of 2 to 10 s.
- **Why this option is back:** [it was once removed](../network/versions-and-liveness.md), since it also ends a link whose peer has full buffers for that long. It is now set only at the end that dials, and only where redialling loses nothing. A server still waits for a slow reader. A limit on silence in its place would have cut a long upload to a witness on a narrow line.
- **Test:** `a_link_that_a_firewall_has_forgotten_ends_though_new_connections_get_through`, which drops real packets with a socket filter.
- **Cost:** a validator or witness that stands still for 5 s with full buffers is dialled afresh. On systems other than Linux nothing has changed.
