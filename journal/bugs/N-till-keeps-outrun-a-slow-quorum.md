# While a quorum was slow no request ended, and the shop signed keep after keep

Status: fixed

**Found by.** A tester of the fixes to tills.

**How it showed.** One validator was down and another took 3 s. The payer had her receipt in 3.1 s. The request was still open 45 s later, and the archive held over 30 confirmed keeps of it
(`wallet/keeps-outrun-a-slow-quorum`, in Rust and the SDK).

**Cause.** Fewer votes release a keep's unit than make its receipt. The wallet settled a keep as released as soon as the bank said so, stopped listening for its receipt, and signed a repeat, which met the same end.

**Fix.** A keep that has no known rival stays open for 5 s from its date, doubled for each other keep of its request. So some repeat outlasts any delay. The time decides only when to repeat, and a repeat is always safe.
Waiting for ever lost: a keep may never get its last vote, because one validator has voted for a rival that no archive shows, or because a vote is lost.

**Tests.** `a_keep_outwaits_a_quorum_however_slow`, and "each keep of a request waits twice as long for its receipt as the one before" in the SDK. Both fail without the fix.

**Cost.** A keep that an unknown rival holds short of a receipt is repeated after 5 s, where it was 1 s. After a long time with no quorum, that wait can be as long again.

**What remains.** Nothing known.
