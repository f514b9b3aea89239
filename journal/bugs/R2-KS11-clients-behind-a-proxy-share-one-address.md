# One stranger behind a proxy could take the places of all its clients

- **Found by:** the fixer of [one address's floods](R2-KS11-one-address-takes-a-gateways-places.md) (a model), by reading.
- **Cause:** places, turns, the rate limit and the blame for forgeries go by address, and a node saw only the proxy's.
- **Fix:** the HTTP guard, through which every route of every node gets its client, takes the last entry of `X-Forwarded-For` from the addresses in `proxies`. By default those are the machine's own.
  A proxy elsewhere must be listed, since a stranger would otherwise name any address.
- **Test:** `a_proxy_s_clients_are_told_apart_and_nobody_else_can_name_an_address`. `crates/gateway/src/tests.rs` shows that one address then gives way to another.
- **Cost:** a local proxy that passes its clients' own header on, as nginx does by default, lets them name any address. They could take every place before, too. The manual has the line that sets it.
- **What is left:** clients behind a carrier's NAT, or behind a proxy that names nobody, have one address. Telling them apart would take a credential, which is not built.
