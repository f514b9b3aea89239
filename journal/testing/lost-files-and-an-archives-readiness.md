# Lost files of a log, an archive's readiness, and a full allowance of sessions

Run on `9020cbcc`, with release programs as separate processes and six validators, on a very busy machine.

## Found

**A validator or witness that loses the oldest file of its log takes that for pruning** (D10, D15, D18 and B21, `storage/oldest-file-is-lost`). A log begins at its lowest file, and nothing records how far it was really pruned.
Each of these showed in two runs of two. When the second oldest file was lost instead, the loss was logged and mended each time.

- A witness logged nothing, and it and its validator were ready. After the validator's disk was replaced as documented, the validator could not start, and no disk had the records that it needed.
- A validator did not start, although its witness had the whole log.
- A validator lost two files behind its checkpoint while the archives were down. It was ready, and the archives then stood still at the first lost record, which the witness still had.

## Held

- `storage/ready-after-split-payments` started an archive 49 times: empty, on a backup, with no index, or as it was. One validator was up, down, paused or late, and the other archive was up, down or paused.
  Up to 7,620 payments were dead, or had each vote in another bundle. None of some 38,000 answers about a payment, a history, a search or a position showed less than before without a `horizon`. The banks' feeds were not read.
- `security/crowd-fills-the-allowance` fills a gateway's 16,384 extra sessions with 300 links and a hundred undecidable payments. With 200 forgers around its payment, a payer was turned away four times
  in 24 payments, and never in ten with room in the allowance. The slowest receipt took 545 ms.
- Some 60 times, one file of an archive was removed, cut, zeroed or given flipped bits, while it ran or was stopped. It never gave a wrong history or position. Twice it stopped and was sound after a restart.
  Twice its whole journal was blanked as it ran, and it gave no history and logged the documented cure, which was not tried.
- The same was done some 40 times to a validator or its witness, without removing the oldest file. Both became ready again, and the archive that was asked had no evidence.
  Once a running validator stopped because a file had gone, and was ready after a restart.

## Leads, by reading

- A review stops after 4,096 rows, and the one before readiness does not wait for the rest. Deaths in a bundle with hundreds of them may therefore be reported just after the archive turns ready.
- Forgers who use HTTP are not slowed by the gateway's alarm. With the allowance full, they may keep a payer out for longer than forgers on links did.
- A log whose times leapt into the future counts as level as soon as one such record is read. An only archive that refills may then briefly call a confirmed payment pending.
