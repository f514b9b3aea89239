# A restored bank repeats for ever a pay-back whose receipt is lost

Status: open

**Found by.** The developer of [an earlier fix](N-bank-old-pay-backs-after-a-hole.md), by reading.

**How it showed.** A bank's disks were copied while it owed a pay-back. That was confirmed, validators pruned it, and every archive lost its disk. Both of the bank's disks were then put back.
It sent the pay-back in every round, and never got a receipt. The payer had its money back exactly once.

**Cause.** Every record that the pay-back was confirmed is gone. Validators remember only that its range is taken, and say so in a refusal that they do not sign.

**Fix.** None. The bank could stop after so many refusals, or after some time. But a gateway can invent a refusal, and an honest validator gives the same one for a payment that it once voted for and that never had a quorum.
The bank would then call a debt paid on no proof, and tell nobody. Sending the same bytes again can never pay twice, and keeps the alert raised, so it goes on.

**Tests.** `money/pay-back-outlives-its-receipt`, which is expected to fail. With `--control` the receipt is posted, and the bank stops.

**Cost.** Each such pay-back is a request to every archive and gateway once a second, for at most 64 at a time.

**What remains.** All of it. `BankPayBacksFailing` stays raised, and so does not announce a later failure. Posting the receipt to an archive's `/v1/receipts` ends it, if anyone has kept one.
