# A search by reference refused its own second page

Status: fixed

**Found by.** A tester.

**How it showed.** `GET /v1/payments?reference=` answered 400 to the cursor that its own first page had given, so no list longer than a page could be read to its end.

**Cause.** Two fixes met. One [checked a cursor against the journal's runs](N-archive-history-pages-across-refill.md), since confirmed payments were listed in the journal's order. The
other [ordered a search by `issued_at` and id](N-till-paid-in-time-but-expired.md), so that it also meets what is pending. Its cursor then named no run, and failed the check.

**Fix.** Commit 6c7e838 took the check off that route. The order of a search is the same in every journal, so its cursor needs none.

**Tests.** `a_search_finds_each_confirmed_payment_with_a_reference_once_before_and_after_a_restart` reads a search in pages of two. That commit added no test.
The test fails with that 400 when the check is put back.

**Cost.** None.

**What remains.** Nothing.
