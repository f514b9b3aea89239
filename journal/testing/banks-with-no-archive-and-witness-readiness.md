# Banks with no archive, and a witness's readiness

Run on `e9fc502f`, with six validators as separate processes, against the fixes since `9996a2b4`.

## Found

Neither puts money at risk, and neither shows on `70e472ec`. Each showed in two runs of two, and not in its control.

- **A bank denies a credit.** Both its disks are put back to a time after its last marker, and every archive is down. It then answers 404 `not_credited`,
  with no `horizon`, for a payment that it had credited (D21).
- **A witness never turns ready** if its disk and its validator's hold rival drafts of one version (D46). That took a signing that failed half-way, a lost disk, and then an old backup.

## Held

- A bank was killed with every archive, and both its disks were put back, in five ways: to after its last marker, to before a pay-back, to before a deposit, to before a payment
  to an account that was not open, and to empty. Where it lacked a marker it answered only 503 until an archive was back. No limit was too high, none fell without a `horizon`,
  and each ended exact. A payment that had gone back was not credited, and one that was also deposited under its id counted once.
- A validator and its witness both turned ready after each of 32 rounds in which one or both were killed, or one was emptied or put back, while an amendment was being signed and published.
- `reader/search-omits-a-confirmed-payment` and `storage/another-journal-under-an-index` pass. The second now lines the journals up and takes about 20 s. On `70e472ec` it failed in every run.

## Leads, from reading only

- `amendment sign` takes the witness's amendments only into memory, and yet its comparison counts. So it may make a witness ready while the validator's disk lacks one.
- A witness that is ready stays so when it cannot save a later amendment.
- The merge that is tried again after a full disk was not run. It takes only `StorageFull` for a full disk, and not a quota.
