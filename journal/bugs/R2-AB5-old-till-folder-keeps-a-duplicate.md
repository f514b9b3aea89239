# AB5. A till folder from the account's first key does not learn of later keys, and keeps a duplicate

**Promise.** D33, protocol §9 rule 1. It is not KL8: both amounts are right, and an empty folder does better.

**Trigger.** The key is replaced twice. The shop moves the `till` folder of key 1 into the wallet of key 3, and a terminal has key 2's secret. Both open order-7, and both codes are paid.

**Seen.** Events `paid` and `doubtful`; after 27 s the shop still has 200 for a sale of 100. One payment goes back only once someone GETs the sale.

**Control.** With no old folder, one goes back unasked.

**Cause.** crates/wallet/src/till/secrets.rs:147 reads only the note `later-key`. The bank is not asked again, since `paid-back-until` is saved, so the queue passes the payment as done. By reading, the SDK has the same mistake (sdk/typescript/src/till/requests.ts:316, with `#bankSaid` saved once).

**How often.** 2 of 2 runs; the control passed 1 of 1. Found by a tester (a model).

**Open.** No fix has been tried. The test that is expected to fail is `open-bugs/old-till-folder-keeps-a-duplicate.py`.
