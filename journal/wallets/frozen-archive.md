# A frozen archive, and the promise of one second

This was replaced by [a bill's turn](taken-points.md): a wallet no longer asks the archives before it pays.

**Problem.** The [independent check](../testing/independent-check.md) saw `tallyline pay` take 3.0 s while one archive was frozen. Before its first bill, a wallet asked every
archive whether it is an old snapshot, and waited as long as for any request. With all of them frozen, every bill waited that long.

**What the wait buys.** A snapshot's next range is in one of two states.

- **Spent since,** which is the usual one. Validators refuse the payment, its proof of death shows a rival, and the wallet restores itself. A range that was cancelled is spent too.
  No wait is needed for that payment. But a *second* one, signed meanwhile, can land beyond all that was spent, and confirm.
- **Free,** because the payment that had it was never stamped while a later one was confirmed. The bill meets no rival if it fits there. Only an archive can tell.

A wallet cannot tell the second state from not being old at all, nor a frozen archive from a slow one. So the hope of removing the wait was a wrong guess.

| Option | |
|---|---|
| Do not wait, and ask in the background | It pays twice in the free range even with healthy archives. Tests of both wallets hold that case. |
| Go on at the first answer | The quickest archive may lie, and it does not help when all are frozen. |
| Never send a payment while a lower one is unconfirmed, so that no range stays free | One payment for each round trip, and a conflict would lock the account. |
| Validators refuse a payment that was issued later than one above it, or that is signed as "my highest" | The only way found that needs no archive at all. It changes what validators keep and refuse, and such a payment needs a new proof of death. Not built. |
| **Wait 750 ms, and let no bill pass the first payment** | Chosen. |

The archives get three quarters of the promised second. If some have not answered, the bill is signed. The next bill waits until that payment has ended, or until the archives have
had their 3 s as before. After a restart, so does any payment that is still pending, and was signed since every archive last answered. So a range that was spent is as safe as it was. A bill that the wallet already
has asks nothing.

A review then paid a bill twice with every archive *down*, as had always been possible: the first payment stuck, the question failed at once, and the next bill passed it. So the
question is now repeated for its 3 s. If no archive has answered by then, and a gateway says that the first payment's range is taken, the bill is refused until an archive is back.
The same can happen to a wallet that is not old, if it was killed before it saved a receipt that validators have since forgotten.

**What was given up.** A snapshot whose owner does not say that it is one, *and* whose next range is free, *and* whose honest archives all take between 0.75 and 3 s, now pays a bill again.
Beyond 3 s it always did.

**Measured.** The black box's `crashes`, run once with debug programs at a load average of 69 on 32 cores, passed all 100 checks. Its slowest `pay` took 882 ms.
After the review's fix it ran again, side by side with `wallets`, `backups` and `mirrors`, at load averages of up to 88. Nothing was wrong or stuck, but all except `mirrors` missed the second, mostly for payments
that use no wallet, with the recorder itself up to 1.6 s late. In `crashes`, two `pay` commands took 1,026 ms. The 250 ms that the wait leaves is little on a crowded machine. It has not run on a quiet one.

**Left.** The SDK sends nothing when it is opened, so it hears of no overlap from an earlier run unless `resume` is called. While an archive is frozen, the first bill takes 750 ms and a round trip, and others that are begun together with it take a second round trip. If an earlier payment is stuck,
one bill still waits 3 s. An archive that lies can stretch the wait by answering slowly, since each page that it lists earns it more time.
