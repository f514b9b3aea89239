# T1. An old copy of a till gave up a paid sale

Status: fixed

**Found by.** A tester of the till (a model).

**How it showed.** A till's folder was put back from a copy in which a paid sale was open. Giving the sale up answered 200, and its only
payment went back.

**Cause.** `Requests::give_up` judged by the till's disk alone.

**Fix.** It asks the archives first, and fails with `MayBePaid` (503) unless a majority has answered and has caught up to the till's start.
A sale that has ended is returned as it is, so `expired` no longer becomes `given_up`.

**Tests.** `a_snapshot_gives_up_no_sale_that_was_paid` and `a_sale_that_has_expired_stays_so_when_it_is_given_up`.

**Later.** That wait was by the till's own clock, and counted an archive that had lost history. It was replaced by [the design](../wallets/one-judgement-of-a-sale.md), which does neither.
