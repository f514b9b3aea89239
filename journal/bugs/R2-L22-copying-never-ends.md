# A restarted archive stays unready while another keeps getting receipts

- **Found by:** a tester of [KL3's fix](R2-KL3-ready-on-a-snapshot.md) (a model).
- **How it shows:** one archive cannot call out, so wallets hand it every receipt. Another, 100 ms away, is restarted. It answers questions, but is not ready until the payments pause.
- **Cause:** copying ends only at an empty page, and no time-out ends the wait any more.
- **Why that fix stays:** the time-out lost a receipt, which is worse.
- **Fix:** a short page proves no end, since pages are also cut by size. So after a page that is not empty, the copier asks with the new message `End` where the other's journal ends, and stops there.
  An archive of an earlier release hangs up on that, and is read to an empty page.
- **Tests:** `a_restarted_archive_becomes_ready_though_another_keeps_getting_receipts`, and the two after it. In the story that showed it, at 117 payments a second, the archive was ready after 13.6 s. The first test was later seen to fail if the named end is ignored, and the second if any page counts as reaching it.
