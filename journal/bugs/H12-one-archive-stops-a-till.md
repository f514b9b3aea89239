# H12. One archive that was down stopped a whole till

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With one archive of two down, a payment that came just before its request kept the till from reporting any later one, and that
request never ended. A lying archive could also keep the SDK's till busy with one receipt. The wallet's part of this bug has its own entry.

**Cause.** The till waited for every archive before it reported that payment, and reports in order. The SDK verified each repeat before it looked at
the id.

**Fix.** No payment precedes its request any more. Each question to an archive has one deadline, and a payment that cannot be decided is reported as
`undecided` and holds up nothing. One archive is enough to expire a request, except in a known backup. The SDK skips a repeat unverified.

**Tests.** `cli: with_one_archive_down_a_till_goes_on_and_its_requests_end`, and the SDK's "goes on and ends with one archive down". The till's two
findings in `wallet/one-archive-down` are gone. The SDK's "does not verify a repeat, so one whose proof is spoiled costs it nothing" fails if repeats are verified.
The pause after a repeat that comes under a false id has no test, since only time shows it.

**Cost.** See [M8](M8-restored-till-changes-outcome.md) for what still waits for every archive.
