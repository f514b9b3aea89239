# A statement's time was misread

**Found by** a tester of the bank (a model).

**How it showed.** `20270108T224549+0000` was taken for a whole day, and a zone in brackets was dropped.

**Cause.** The parser of dates accepts a time and a zone, and ignores both.

**Fix.** A day has at most ten bytes, for every command that takes one. Longer text is a moment, and a zone's name is refused.

**Test.** `a_moment_has_one_meaning_or_is_refused` in `crates/paperwork`.

**Cost.** `wallet list --since` and a shop's report now refuse a time, which they used to drop.
