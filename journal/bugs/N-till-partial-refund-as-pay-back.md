# A refund of a part could pass for the till's pay-back

Status: fixed

**Found by.** A tester of wallets and tills, from reading.

**How it showed.** A refund of 20 with number 0 was signed for a payment of 50. A till that owed the 50 would find its number used, and return nothing more.

**Cause.** Only the command line refused number 0. Neither library did.

**Fix.** Both wallets sign number 0 only for all that is left. That is what the till would sign.

**Tests.** `no_refund_of_a_part_passes_for_the_tills_pay_back`, and its twin in the SDK's `state.test.ts`.
Each fails when its wallet signs number 0 for a part.

**Cost.** None.

**What remains.** Nothing known.
