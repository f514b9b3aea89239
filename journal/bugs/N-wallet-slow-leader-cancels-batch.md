# A batch was cancelled because its leader was slow

Status: fixed

**Found by.** A tester of the fixes to wallets.

**How it showed.** The bank and one validator were down, and another paused for 3 s. Four of six bills then could not be paid until the bank was back (`money/slow-leader-cancels-batch`).

**Cause.** An archive showed enough of the leader's votes to take its range before there was a receipt. The lowest points that were not taken were then the plan's, so the wallet swept them, and needed the bank to give them back.

**Fix.** The wallet waits for the leader while that is open and has no rival, and some caller in its plan still waits. Callers give up after their patience, so a leader that never gets a receipt does not stop the wallet.

**Tests.** `a_slow_leader_keeps_its_batch_while_its_callers_wait`, and its twin in the SDK's `state.test.ts`. Both fail without the fix.

**Cost.** If an unknown rival holds the leader short of a receipt, the batch's other callers wait out their patience and are told that nothing was signed. They are paid when they ask again.

**What remains.** The range of a bill whose caller has given up is still swept, and that money comes back only through the bank.
