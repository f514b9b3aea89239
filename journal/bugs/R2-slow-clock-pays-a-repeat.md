# A slow clock that was set right made the SDK pay a repeat again

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** Under a clock 59 minutes slow, the hour in which an equal bill is a repeat lasted a minute.

**Cause.** The hour ran from the date that the wallet gave the payment.

**Fix.** It runs from the receipt's timestamp, by `Ledger.timeOf`.

**Tests.** "the hour in which a bill is a repeat…" in `payer.test.ts`.

**What it costs.** A receipt's entry has one more member, which earlier releases ignore. An entry without it counts from its payment's date, as before.
