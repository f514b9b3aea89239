# A short overload outlasted its cause

Status: fixed for wallets' calls to gateways. [What is left](../overload/one-retry-rule.md#what-to-do-next) includes long overloads, and those of other roles.

- **Found by:** the runs with real clients, and then a tester (a model), who confined the gateways to one core. After four seconds at twice the capacity they confirmed under half of it, and stayed late.
- **Cause:** a late wallet did more. It could not tell an overloaded gateway from a hung one, so it dialled more gateways, then archives and validators, and asked the archives questions. Gateways refused only after the handshake.
- **Fix:** [a gate before TLS](../overload/the-gate.md), and [one retry rule with a bound](../overload/one-retry-rule.md), in Rust and in the SDK.
- **Tests:** `crates/courier/tests/dispatcher/crowd.rs` and `on_demand.rs`, and `sdk/typescript/test/courier.test.ts`.
- **Cost:** the entries above give it.
