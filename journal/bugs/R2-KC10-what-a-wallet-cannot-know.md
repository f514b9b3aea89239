# A wallet that cannot learn its past signs nothing, or says `unknown`

Status: no fix is possible, but for a frozen account

**Found by.** A review of the journal (a model).

**How it showed.** A second device or a backup signs nothing while no archive answers. After a skip, a refusal is `unknown` while the bank is down or has frozen the account, and for another amount on a bill from before the horizon.

**Why no fix is possible.** Take two pasts, in one of which another device paid this bill, or its payee paid it back. If no archive shows that time, the wallet can be given the same answers in both: validators remember which points are spent, and prune what they were spent on. Signing pays twice in one past, and "unpaid" is false in it. Only waiting, `unknown`, or the owner's order is right in both.

**What remains.** A frozen account's bank has the totals that would settle the question, and shows them only to its operator. Showing them to the holder is a change of the bank's API that was not tried. `unknown` is true meanwhile, and names the freeze as its cause. "tells a frozen account that its bill is unpaid, after a skip" in the SDK's `standing.test.ts` is expected to fail.
