# One lying archive sent every till to the archives

- **Found by:** a reviewer of the design (a model), by reading, and then shown by a tester (a model).
- **Cause:** a delivery node passed on the first majority of statements of expiry unchecked. One false statement spoiled the answers of both of a till's nodes, so the till asked all archives about each expiry.
- **Fix:** every word of an archive passes `Topic::holds` before it counts. A statement holds if it is brief, is about the request, and is signed by the archive that gave it.
- **Tests:** `only_an_archive_s_own_statement_about_the_request_holds` and `a_word_that_does_not_hold_counts_as_none`, in `crates/delivery`.
- **Cost:** a delivery node checks two signatures for each expired sale.
