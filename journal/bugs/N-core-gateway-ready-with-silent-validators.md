# A gateway stayed ready while its validators were paused

Status: fixed

**Found by.** A tester of the core, by reading.

**How it showed.** With two of six validators paused, `/ready` still answered 200 after two minutes.

**Cause.** It counted links, and a paused validator keeps its link open.

**Fix.** It counts the validators that answer. One does not if it has said nothing for over 4 s, or has owed an answer to a bundle for over 2 s. On a quiet link a gateway sends a `GetPlaces` for no payments as a keepalive, so the protocol is unchanged. The count has no effect on where bundles go.

**Tests.** `a_gateway_is_not_ready_while_too_many_of_its_validators_are_silent` failed before the fix. It pauses validators, and then witnesses.

**Cost.** One small frame each way every 2 s on an idle link, and one store for each message received.

**What remains.** A validator whose witness is paused still answers keepalives, so an idle gateway finds that out only with its next payment. The validator's own alerts show it.
