# An account paid its daily limit many times at midnight

**Found by** a tester of the bank (a model).

**How it showed.** With three validators 2 s slow, a wallet with a limit of 100.00 paid up to 2,300.00 dated in one day.

**Cause.** The bank began the new day by its calendar, while payments were still dated in the old one. Each of those made room for another.

**Fix.** A day ends when a majority of the archives' feeds have been read to a past-perfect time beyond midnight. Until then, payments of both days count against the old day's limit,
so an account's row keeps the total of the day before its last. Rows that lack it are read as not knowing it.
A fixed margin after midnight would hold only up to some skew, and counting a late payment toward the new day would make the books depend on the order of facts.

**Test.** `a_day_that_has_begun_at_some_validators_gives_no_second_limit_for_the_last` and `a_row_without_the_day_before_is_read_whole` in `crates/bank`.
The simulator's `--controls` finds the old fault, planted as `day-begins-by-the-calendar`, at seed 10.

**Cost.** A new day's limit comes about two seconds after the slow validators' midnight. While most archives are out of reach it comes after the longest deadline and 30 s.
