# An idle gateway could stay unready for good

Status: fixed

**Found by.** A tester of the last fixes, by reading.

**How it showed.** In a test of the fan-out, two of six validators each rejected one bundle, and both bundles got their quorum from the rest. Those two counted as silent from then on,
which leaves too few for `/ready`. Only another payment would clear that, and a load balancer sends none to a gateway that is not ready.

**Cause.** [A debt of an answer](N-core-gateway-ready-with-silent-validators.md) was cleared only by an answer. A rejection is none, and a finished bundle is not sent again.

**Fix.** A debt counts only while some bundle is unfinished. Such a bundle is sent again until a quorum answers. A paused validator still shows by its keepalives.

**Tests.** `an_answer_that_never_comes_counts_only_while_some_bundle_is_unfinished` fails without the fix.

**Cost.** None.

**What remains.** Nothing.
