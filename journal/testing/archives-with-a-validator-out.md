# Archives with a validator out, deposits and cancels

This tried three changes on the release programs of de84557c, with six validators and no load: when an archive counts a log as level (14cb77fe),
the ceiling on deposits and the SDK's `fate` (8b62f116), and a bill that waits for a cancel (bd3bc7b7).

## Found

Both are minor. Each showed in two runs of two, and not in its control.

- **A bank answers 200 to a deposit that does not fit in the line.** Three cancels of nearly 2⁶² took a limit to 2⁶⁴ − 4, and a deposit of 1,000 then raised it by 3.
  The ceiling now ignores releases. By reading, it refused that deposit before. The script is `wallet/deposit-beyond-the-line`.
- **A numbered refund does not wait for its cancel,** as a bill now does. After a cancel has timed out, the same number with another amount is refused until the wallet resumes.
  The script is `wallet/refund-waits-for-no-cancel`. By reading, the SDK does the same.

## Held

- One validator was killed for good, frozen, cut off from one archive, or cut off from both. Both archives and both banks then started again, one archive on an empty folder, and all were ready
  within about 4 s. Payments, credits, a sale, an expiry, a till's and a bank's pay-backs, a wallet restored from its key, a bank restored from its mirror, a statement and its check all worked.
  The script is `wallet/archives-restart-with-a-validator-out`. Balances had a `horizon` in all four cases, as documented.
- A check of a statement from a cut-off archive alone failed, and named the record that it lacked. The script now checks against the statement's own copy.
- A bank that lost both disks took its deposit of 2⁶³ − 1 again and completed its restore, with a validator gone and the archives started anew.
- `storage/leapt-log-is-level-too-early` passed, also with `--sole`.
- In the CLI and the SDK, a bill for another amount waited for a cancel that had timed out. It was paid if the cancel won, and refused if the payment had been confirmed.
  Six bills in the SDK raced their cancels and their replacements. The balance was right afterwards.
- The SDK's `fate`, `pay` and `resume` refused a prepared payment to a caller who had given up. If the signal has already timed out, `fate` and `pay` throw its own `TimeoutError`, and not `TimedOut` with the id.

## The changed test

`a_slow_clock_makes_no_log_of_an_old_disk_level_even_with_a_liars_help` is at least as strict as before, by reading. Its refusals for none to four logs are unchanged.
Its one acceptance, of four logs that agree with the clock, is now a refusal, which is the new rule. A new acceptance with five logs keeps it from passing if no archive ever turns ready.
The slow clock is now tested by the last line, which fails if the start comes from the clock or from the two old logs.
It would no longer notice if the start were the third latest time and not the second, but among five level logs that is safe too.

## Leads

- By reading, `too_much` counts a refund that is being cancelled.
- By reading, a bill that waits for a cancel whose vote has split keeps the Rust wallet's `asking` lock for all its patience. Other calls in that process that need the bank would wait behind it.
- It was not measured how closely a cut-off archive follows that log through the other archive. Nothing was tried with a lying validator, with pruning, or with more than six validators.
