# M3. "Not paid" is said of bills that are live or paid

Status: fixed

**Found by.** A tester of the wallet (a model).

**How it showed.** In an outage, a batch that was run again from a second device, or after its deadline, reported `not_signed`. All its rows were then paid. From a backup with no archive in reach, paid rows were `not_signed` too.

**Cause.** A task that followed no payment was taken to have none. It follows none while its payment is another device's, overdue or called off, and while the wallet is behind. Refusals for a freeze, a shortfall, an expiry or a death never asked the archives either.

**Fix.** `Payer::standing` says whether a bill is paid, pending, unknown or unpaid. Unpaid needs the lists of a majority of the archives, asked for during the call, with no horizon. Every failure of a task passes through `Pending::conclude`, and in the SDK through `conclude`.
A batch asks the same for the rows that it never started. An error that it does not recognise is now `pending`, where it was `failed`. Rows that a freeze, a suspension or a deadline stopped are `not_signed`, since a later run pays them.

Two other designs lost. Following a doubtful payment would mend only the first script. Asking the archives before every bill would cost each payment a round trip, for an answer that only failures need.

No wallet can know of a payment that another device has signed and no archive has seen a yes for. So the manual says whose word "unpaid" rests on.

**Tests.** `no_device_calls_a_bill_unpaid_that_is_live_or_may_be_paid` in `crates/cli/tests`, `a_bill_stands_unpaid_only_if…` in `crates/payer/tests`, and `sdk/typescript/test/standing.test.ts`.

**What it costs.** A bill that fails takes one more question to the archives, of at most 3 s. With most archives away its code is `unknown`, and the refusal is in the message.

**The same elsewhere.** Testers (models) also found a paid bill refused for a suspension at a second device, `RJCT` for a row that the next run paid, and a final refund refused once its shop was frozen. The last failed before it had a task, on asking for the credit. That failure now gets the same check.
