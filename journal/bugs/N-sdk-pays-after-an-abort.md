# The SDK paid for a caller who had given up

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** `pay` with a signal that had been aborted signed the payment, sent it, and threw the signal's reason. With no reference, the caller could not name that payment, and a retry paid again.

**Cause.** Only waits looked at the signal, and a bill whose turn had come did not wait before it was signed.

**Fix.** `pay`, `prepare` and `refund` look at the signal just before they save a new payment, and throw its reason.
A tester of that fix found that a prepared payment still left for such a caller, and that `fate` wrote to a closed journal. Both are now refused.

**Tests.** "signs nothing for a caller who has given up" and "lets no prepared payment go for a caller who has given up, or once it is closed".

**Cost.** None.

**What remains.** As before, a signal that is aborted after the payment has been saved stops only the waiting.
