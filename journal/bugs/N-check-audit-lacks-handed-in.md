# An audit lacks an honest payment whose receipt was handed in

Status: open

**How it showed.** In `late-readers` of [the check](../testing/check-after-first-fixes.md), two validators lied while two more were paused. A wallet's
payment and a bank's marker got receipts. Every reader confirmed them and the statements counted them, but the audit of the last cut called both pending,
with 8 votes of the 9 needed.

**Cause.** Not traced in the code. The script shows the condition: the receipt has a vote that is in no log, and has been posted to the archives, as wallets
and banks do with every receipt. The honest validator that missed the payment is then never sent it. A payment with the same logged votes whose receipt is not
posted is finished.

**Tests.** `promises/audit-lacks-handed-in` says BUG, and does at `aeb8a07` too.

**What remains.** All of it. An archive could go on sending a payment that only an imported receipt confirms.
