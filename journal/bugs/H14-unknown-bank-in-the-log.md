# H14. Anyone could write into the permanent log, from a bank that does not exist

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A stranger with no account posted payments from an unknown bank, and the archives kept them for ever.

**Cause.** A gateway packed them with honest payments. Validators refused them, stamped the rest, and kept the whole body.

**Fix.** Payments that the gateway expects validators to refuse for their banks, unknown or suspended, go in a bundle of their own. Nothing of it is stamped,
so it is not kept. Refusing them at the gateway was rejected: a gateway learns of a new bank from the archives and keeps that only in memory, so silent
archives would stop that bank's payments. So would a direct payer's old network file.

**Tests.** `relay: of_a_suspended_bank_s_payments_only_the_backlog_is_kept_from_the_validators_and_doubtful_ones_go_apart`. It has not been run without the fix.
`bank/junk-is-archived` and `security/unknown-bank-fills-archives` showed the bug, and now find none of 1,481 and 4,345 in an archive.

**Cost.** A flood of such payments can double the number of a gateway's bundles.

**What remains.** While a gateway has not heard of a new bank, a stranger's payments can share a bundle with that bank's. Whoever has an account can still
give validators a bundle of junk with one true payment, within the quota for strangers.
