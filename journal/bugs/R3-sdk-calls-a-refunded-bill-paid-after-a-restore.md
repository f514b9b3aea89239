# The SDK calls a refunded bill paid after a restore

- **Found by:** a tester of the clients (a model).
- **How it showed:** A journal came back from a backup with a prepared payment, which had since been paid and refunded. `pay` gave its receipt.
- **Cause:** A payment that was only prepared counted as this call's own.
- **Fix:** The exception is gone. As in Rust, only a payment that this very call signed is not asked about.
- **Test:** "a bill that finds a prepared payment asks whether that has gone back" in `payer.test.ts`.
- **Cost:** `pay` after `prepare` needs most archives. `fate`, which the README gives for that, needs none.
