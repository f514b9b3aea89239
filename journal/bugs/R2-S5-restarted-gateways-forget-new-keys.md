# Restarted gateways forgot the new keys, and nothing confirmed

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** two validators had changed keys, the archives were down, and the gateways restarted. With all six validators ready, no payment confirmed.
- **Cause:** a gateway saves nothing, and nobody asked the validators for amendments.
- **Fix:** `GetAmendments` asks a validator. `Amendments::catch_up` and `follow` do so whenever most archives give no whole answer, so every Rust program does. The link pins no key, since that key may be the news. See [the design](../protocol/live-view.md).
- **Test:** `with_every_archive_down_restarted_gateways_learn_all_the_new_keys…`, in which all six keys have changed.
- **Cost:** one more message, at which an older validator hangs up. While most archives are down, each node makes a handshake a second, and a validator that hangs delays a start or a command by a second.
