# A cut-off archive stayed ready, gave old answers and took voided passes

**Found by** a tester of readers, archives and settlement (a model). It is also the archive's half of KW15.

**How it showed.** 40 s after a cut, `/ready` was 200, histories and positions lacked a confirmed payment, a line ended with `more: false`, and a voided pass still read the account.

**Cause.** `Following::report` returned early once the archive was ready, and each route asked that flag for itself.

**Fix.** `Completeness` works out at each question how many logs are current, and every read returns a `Finding` that carries the answer. See [the design](../archives/completeness.md).

**Tests.** `tests/archive/behind.rs` asks every route of the OpenAPI document, on a closed network: at a first start, on an old disk, and after the logs have stopped. `completeness.rs` has pauses, slow logs and wrong clocks in virtual time.

**Cost.** With no quorum in the network, or 10 s behind under load, an archive refuses histories, positions and `pending`. It still gives proofs. For the first 10 s of a cut its answers are as old as their `caught_up_to` says, and it takes a pass that was voided in that time. Each read takes one more lock.
