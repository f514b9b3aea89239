# How every run of a till comes to one answer

A till cannot tell a restart from an old disk. So it must either leave doubtful requests to the merchant, which made
[requests never end](../bugs/N-check-request-never-ends.md), or end them in a way that is right whatever a lost run has done.

## The decision

**No clock of the till's ends a request.** A till used to call a request expired when its own clock said so, by what it had heard. That made the
answer depend on the run, and every later run had to allow for both. Now the first right payment that is not late pays, whenever it is heard, and a request
expires only when an archive that has caught up a second past the expiry lists none.

**The wallet's line is the judge between keeping and returning.** A lost run may still have returned the payment: an archive had lied to it, or it had
another receipt, or another payment. Its pay-back may be held, so reading can never rule it out. The till therefore writes: a *keep*, a cancel of one
unit that names the payment. By [taken points](taken-points.md), the signer of the higher of two confirmed payments knew the lower, so a keep and a pay-back
0 are never both confirmed. A keep is also a second record, which a known backup finds in the archives.

A keep is skipped in the two common cases: the till has run since the request was opened, so there is no earlier run; or it has one timely payment before the
expiry, so no run has expired it.

## Options that lost

- **The votes alone.** Two receipts of one payment can differ by n − α + β votes, so any threshold has payments on both sides of it. And a payment that is half
  stamped at the expiry can become timely at any later time, or never. A till that waited for it would never end the request.
- **A keep for every sale.** It would close most of what remains. But it doubles a shop's payments, makes each sale wait for the bank's credit, and needs the key
  in every till.
- **A sweep at each start**, with no reference. It shows that no pay-back is outstanding, but leaves nothing that stops a later run with a late receipt from
  returning the sale.
- **Waiting for every archive** before expiring. One that is down would stop every till.

## What no till can do without a second record

Take two histories. In the first, a till sells for payment A, and its disk is put back to before that. In the second, the till was off, and A was never made. Let the
archives that answer leave A out. The till's disk and all that it hears are the same in both. In the second it must end the request: as expired, or as paid by
a payment B that is handed to it. So it does in the first, and that is a second answer. The same holds for a request that the backup lacks. Only something that the first run wrote outside
its disk before it answered, and that the second must read, tells them apart: a mirror, or a keep for every answer.
