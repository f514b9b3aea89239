# The SDK paid a repeat again while `fate` waited

Status: fixed

**Found by.** A tester of the clients' fixes (a model).

**How it showed.** A `pay` with no reference timed out. The program watched that payment with `fate`, and repeated the call. The payee got the amount twice.

**Cause.** An earlier fix kept equal bills from taking over a prepared payment that `fate` or `cancel` awaits. It held every payment that they awaited, and not only prepared ones.

**Fix.** Such a call holds only a payment that is prepared and not yet sent.

**Test.** "is taken over by its repeat, though `fate` watches the payment" in `standing.test.ts`.

**Cost.** Once a prepared payment's `fate` has timed out, an equal bill counts as its repeat, as after any other time-out.
