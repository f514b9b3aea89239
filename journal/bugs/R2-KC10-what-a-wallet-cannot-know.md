# A wallet that cannot learn its past signs nothing, or says `unknown`

Status: fixed for a frozen or closed account, open where validators could tell, and no fix is possible for the rest

**Found by.** A review of the journal (a model).

**How it showed.** A second device or a backup signs nothing while no archive answers. After a skip, a refusal is `unknown` while the bank is down or has frozen the account, and for another amount on a bill from before the horizon.

**Why no fix is possible.** Take two pasts, in one of which another device paid this bill, or its payee paid it back. If no archive shows that time, the wallet can be given the same answers in both: validators remember which points are spent, and prune what they were spent on. Signing pays twice in one past, and "unpaid" is false in it. Only waiting, `unknown`, or the owner's order is right in both.

**Where that argument does not reach.** It needs a spent point that the device cannot explain, and whose payment validators have pruned. A second device or a backup that has missed nothing has no such point, and still waits for an archive once it takes itself to be behind.
Asking the validators could serve those, and any device that has missed only the last hour. That is not built, as `open-bugs/second-device-signs-nothing-while-archives-are-down.py` shows.

**A frozen account.** Its bank had the totals that settle the question, and showed them only to its operator. The refusals `account_frozen` and `account_closed` now have a member `settled`, which both wallets compare with what they have proved.
It is what the account has spent or released, which its payments show anyway, and not its balance. The test is "tells a frozen account that its bill is unpaid, after a skip" in the SDK's `standing.test.ts`.
