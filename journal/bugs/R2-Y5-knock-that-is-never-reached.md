# Y5. A knock that the quick device never reached

Status: the failed bill is fixed; the allowance that is tied up while the bank is down is open

**Found by.** A tester of the clients (a model).

**How it showed.** When the quick device's bills shrank from 2,000 to 1, the slow one's `pay` failed as `unknown`. When it stopped while the bank was down, 64,000 of an allowance of 10,000,000 could not be spent.

**Cause.** A knock lies ahead by an amount of money, which is a guess. The slow device waited for as long as the other spent anything, and otherwise cancelled all below the knock.

**Fix.** The slow device knocks again, nearer, if the other would need over 16 more lists to arrive. For the open part, an attempt, and why no knock can avoid it, see [taking turns](../wallets/taking-turns.md#the-points-below-a-knock).

**Tests.** `a_device_knocks_again_if_the_others_bills_shrink` in `crates/payer/tests/decisions/turns.rs`, and its like in the SDK's `payer.test.ts`. `a_knock_that_nobody_reaches_leaves_the_allowance_spendable_with_no_bank` is expected to fail.

**Cost.** One more cancel.
