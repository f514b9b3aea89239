# A prepared payment in a backup stopped the SDK's `restore`

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A journal was backed up after `prepare`, and the payment was then confirmed. From that backup, `restore` and `balance` threw `not_signed` until `resume` was called.

**Cause.** The wallet waited for that payment's votes. It rightly did not send it, but asked no archive about it either.

**Fix.** While it waits for a prepared payment, the wallet asks the archives for its votes, by its id alone. The 3 s that it waits now count from the first such question. The Rust wallet has no prepared payments.

**Tests.** "is restored from a backup with a prepared payment that was sent later, and does not send it".

**Cost.** Archives learn the id of a prepared payment that holds up another call.

**What remains.** A prepared payment that was never sent still holds up later bills until `fate` or `cancel`, as it must.
