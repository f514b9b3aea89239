# H20. One /24 keeps all strangers from the validators

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With 256 links to each validator, one from each address of a /24, `pay --direct` was not confirmed in 10 s. Listed
gateways and archives are not affected.

**Cause.** Among addresses that hold one place each, only an idle place gives way, and a validator has 256 for strangers.

**Fix.** Places are counted by prefix: /8, /16, /24 and the address, or /32, /48, /56 and /64. In a full room an idle place goes first. Failing that, the newcomer's networks are compared with their neighbours, from
the widest to the narrowest, and the first neighbour with two places more gives one up. So a block counts as one against everybody outside it. HTTP connections and pending handshakes follow the same rule.

**Tests.** `a_block_of_addresses_counts_as_one_against_everybody_outside_it`, and the script `security/seats-taken`. The script now waits until all its links are open: on a busy machine it had said `ok` with none.
The test fails when only single addresses are compared.

**Cost.** In a full room, honest clients who share a network with many others can lose a busy link to a newcomer from elsewhere.

**What remains.** Whoever has as many separate networks as there are places, such as 256 IPv6 /32s, can still take them all. Strangers have no other identity to count by.
