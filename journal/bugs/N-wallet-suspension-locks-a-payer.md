# At a suspended bank, one attempt to pay another bank locked a wallet

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Well after its bank's suspension, a customer tried to pay another bank. From then on it could pay nobody in its own bank either, until it cancelled that payment by hand.

**Cause.** A wallet whose network file lacks the suspension signs the payment, and every later bill waits for its votes.

**Fix.** Three things cannot all hold: a payment takes one round trip, a wallet never cancels unasked, and a suspended bank's customers can always pay each other. To ask an archive before signing would add a round trip to every
payment between banks, and would still lock a wallet whose archive was slow or behind. So the second has an exception. In both wallets, a bill, a refund or a keep within the bank cancels a *stranded* payment that holds it up.

The rule against cancelling is there because the vote may split, so a payment is stranded only if all of these hold:

- A gateway has refused it as `suspended`. So a lying archive cannot cause a cancel with an old suspension.
- The newest verified amendment bars it, and an archive has just answered. So a lying gateway cannot either.
- No archive that answers shows more than n − α votes for it, and one has read the logs beyond the first refusal. So one that the suspension caught half stamped is left alone.

A bill to another bank, `balance` and `restore` cancel nothing of the kind. The wallet saves the suspension, and signs no more such payments.

**Tests.** `a_bill_within_a_suspended_bank_cancels_a_stranded_payment` and `nothing_else_cancels_a_payment_unasked`; the SDK's "a payment is stranded only by a suspension…" and
"pays back to another bank only once its own is resumed, and meanwhile pays within it"; and `known/suspension-locks-a-payer`.

**Cost.** The cancelled payment does not go by itself after the resumption. It is `dead`, and its bill must be paid again. `pay` says that this may happen, and a till pays back again by itself.
The bill that cancels it takes a few more round trips, and 3 s more while an archive hangs.

**What remains.** With no archive in reach, or with more than n − α votes and fewer than `fatal`, the payment holds up later bills until its owner cancels it or the bank is resumed.
If the suspension catches a payment with nearly a quorum, and the only archive in reach hides those votes, the cancel can split the vote. So can an archive that lags, if the wallet's clock is behind by more.
