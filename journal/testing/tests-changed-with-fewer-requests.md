# Tests that changed when clients' requests were cut

A reader (a model) who wrote none of them compared these with their forms at `3d0c9820` and `1365d217`. It ran nothing. [The record](record-after-the-requests-were-cut.md) judges the other changed tests.

| Test | What it no longer shows |
|---|---|
| Ten minutes of outage, in Rust and the SDK | That a waiting wallet's work grows only with the logarithm of the wait. They allow 153 copies to archives, where they allowed 3, since [the rule changed](../overload/checks.md). Both tests were new that day. |
| The same in Rust, and the test of a gateway with no seat | Any bound while the archives hang. Their archives now answer `no_quorum`. |
| The same in the SDK | The copies' labels, and that real requests are aborted. It drives `Copies`, and no longer `Courier`. |
| The SDK's test of the first archive copy | That archives are left alone until 2.8 s. It is 2.2 s by design. |
| "heeds a signal", in `catching-up.test.ts` | An abort during an honest archive's page. |
| The SDK's mock gateways | A gateway that hangs at `/ready` too. All of them answer that. |
| The delivery node's `keeper.rs` | An archive that answers 503, and the refusal `not_ready`. |
| The black box's check of an expiry | That it has a quorum of heads. [A brief expiry](../wallets/cheap-expiries.md) has none. |
| Z3's test in the simulator | The fault itself. It passes, while real processes are still late, so nothing pins Z3. |

The bank's tests of old skips are as strict, and the API fuzzer's new exception covers only the new route.

## One failure that was not fixed

In a full run at a load of over 1,000, `splits-and-liars` failed because two of the 238 last reads of accounts got 503 after 2.1 s. A bank gives up a poll of the archives after 2 s, and the check allows no second try. No balance was wrong.
It is the same limit that refuses [a bank on a slow line](../banks/a-poll-for-each-read.md#left-open). The test is unchanged.

## A spoiler that went uncaught once

In one of three full runs, `a_hurried_payer_is_told_the_opposite` gave no new finding. By reading, the check excuses a failure whose payment the record does not show being sent, and the spoiler always took the first payment.
It now takes the first that the check looks at. That record was not kept, so the cause is not confirmed, and nor is it known why such a payment would be missing. On another record the new spoiler is caught. Nobody else has read the change.
