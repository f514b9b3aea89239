# A wallet that stayed open never told a validator of a resumption

**Found by** a tester of the operator's tools (a model).

**How it showed.** With no archive or gateway up, one validator missed a bank's resumption, and another stopped. A served wallet knew of the resumption, but its payment stayed pending until it was restarted.

**Cause.** A wallet's relay kept the network of its start, and so did each link of any relay. A link also remembered the topics that it had told, without their versions.

**Fix.** The courier passes the wallet's amendments on to its direct route and its last resort. A link reads the relay's newest network each time that it tells, and remembers versions.

**Test.** `a_wallet_that_stays_open_tells_a_validator_of_a_resumption`, in `crates/cli/tests/end_to_end/missed_amendments.rs`.
