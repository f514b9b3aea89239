# X26. A knock of any age paused each device that first read it

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** After a knock and an idle minute, `pay --within-s 5` on a third device failed as `dead`.

**Cause.** The turn was counted from when the knock was read.

**Fix.** Both wallets ignore a knock if it and the account's newest confirmed transfer are both 30 s old. The knock's date alone would not do: a busy device may take longer than that to reach it, and the knocking device's clock may be slow.

**Tests.** `an_old_knock_holds_up_only_an_account_that_is_being_paid_from` in `crates/payer`, and its namesake in the SDK's `payer.test.ts`.

**Cost.** A younger knock still pauses a device once, for up to 10 s, and so does an old one that a paying device reaches. Nothing tells it whether the other device still waits.
