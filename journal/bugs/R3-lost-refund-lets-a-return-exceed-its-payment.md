# A refund in a lost record let a return exceed its payment

- **Found by:** the author of returns, by reading, and shown by a tester (both models).
- **How it showed:** a shop refunded 600 of 1,000 under `71bb985d`. That record rotted in both copies of the journal. After the upgrade, a return of 1,000 was carried out.
- **Cause:** older books keep no references, so the upgrade counts refunds from the journal. It put off a record that it could not read, and a return trusted the short total.
- **Fix:** the upgrade lists the payments that the books have and no readable record has. A return gets 503 while one of those is from its account to that payer. The bank asks the archives for each by its id, which proves the terms, and then counts it. Books that were upgraded before this fix get the list at their next start.
- **Rejected:** refusing every return while any record is unread, which would last for good. Reading the feeds again, since nothing shows that they had the refund.
- **Test:** `older_books_return_no_payment_that_a_lost_record_may_have_refunded`.
- **Cost:** a bank with such a record reads its postings and its journal twice more, once. If the archives have lost that payment too, returns from that account to that payer stay refused.
