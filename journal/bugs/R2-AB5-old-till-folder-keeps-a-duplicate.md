# AB5. A till folder from the account's first key does not learn of later keys, and keeps a duplicate

**Promise.** D33, protocol §9 rule 1. It is not KL8: both amounts are right, and an empty folder does better.

**Trigger.** The key is replaced twice. The shop moves the `till` folder of key 1 into the wallet of key 3, and a terminal has key 2's secret. Both open order-7, and both codes are paid.

**Seen.** Events `paid` and `doubtful`; after 27 s the shop still has 200 for a sale of 100. One payment goes back only once someone GETs the sale.

**Control.** With no old folder, one goes back unasked.

**Cause.** crates/wallet/src/till/secrets.rs:147 reads only the note `later-key`. The bank is not asked again, since `paid-back-until` is saved, so the queue passes the payment as done. By reading, the SDK has the same mistake (sdk/typescript/src/till/requests.ts:316, with `#bankSaid` saved once).

**How often.** 2 of 2 runs; the control passed 1 of 1. Found by a tester (a model).

**Fix.** A till that pays back has the key, so it also compares that with the account's first. That needs no bank, and no note that can be old. The SDK had the same mistake, and has the same fix.

**Rejected.** Asking the bank for each payment would let one stranger's made-up reference cost every later sale a question. Counting the folder's secrets misses a folder that had never sold.

**Tests.** `a_folder_from_the_first_key_keeps_one_payment_though_nobody_asks_about_the_request`, and its twin in `several-tills.test.ts`. The tester's script and its control now pass.
