# A month was paid again when it was saved as `2027.01.01`

- **Found by:** a tester of [J5's fix](R2-J5-other-bills-are-refused.md) (a model).
- **Cause:** that fix matched a month only with a first day that is written with hyphens, and took `Z` for a zone only after a time.
- **Fix:** any three numbers that end in 1 or 01 may be that month, and a day may end in `Z`.
- **Test:** four cases of `another_bill_with_the_same_digits_is_no_precedent`.
- **Cost:** in a CSV file, `2027-03/1` is refused after `2027-03`.
