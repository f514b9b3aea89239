# `pay --reference ""` pays again on every run

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** The same command, run twice, paid twice, although its help says that it never does with `--reference`. An unset shell variable is enough.

**Cause.** In the protocol, an empty reference means that there is none.

**Fix.** `pay` refuses it. The libraries still take an empty reference for none, as their documents say.

**Tests.** `an_empty_reference_is_refused_and_not_taken_for_none`, and the script `wallet/empty-reference-pays-twice`.
The first of these was seen to fail without the fix.

**Cost.** None.
