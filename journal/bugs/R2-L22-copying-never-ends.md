# A restarted archive stays unready while another keeps getting receipts

Status: open

- **Found by:** a tester of [KL3's fix](R2-KL3-ready-on-a-snapshot.md) (a model).
- **How it shows:** one archive cannot call out, so wallets hand it every receipt. Another, 100 ms away, is restarted. It answers questions, but is not ready until the payments pause.
- **Cause:** copying ends only at an empty page, and no time-out ends the wait any more.
- **Why that fix stays:** the time-out lost a receipt, which is worse.
- **Why it is open:** a short page proves no end, since pages are also cut by size. The other archive must say where its journal ended, which is a new message. Nothing was built.
- **Test:** `restarted-archive-stays-unready-while-receipts-come` is expected to fail.
