# A till whose work had to wait kept its owner out of the wallet

Status: fixed

**Found by.** A developer who was looking for why two tests of checkouts had failed on an overloaded machine, with "in use by another process".

**How it showed.** Twelve requests were paid while the till was off, and two validators then hung. Once `wallet watch` ran, `wallet list` gave up after 12 s, in two runs of two.
`pay` and `wallet cancel` open the wallet in the same way, and a cancel may be the very thing that the till is waiting for.

**Cause.** The till closes the wallet when its last piece of work with it ends. Its queue of pay-backs and its reports each try to end requests, and each try waits 5 s, so they overlapped without end.
Nothing bounded one piece either, or kept the till from opening the wallet again before a command that was waiting.

**Fix.** Whoever waits for a wallet locks its folder, and every opener must pass that lock first. While it is held, a till begins no work with the wallet, and drops any that has run for 5 s.
That is safe, since the same work is repeated after a crash. With nobody waiting, nothing is cut short. The SDK's till is given a wallet that is open already, so it has no such fault.

**Tests.** `a_till_whose_work_never_ends_lets_its_owner_into_the_wallet_and_then_goes_on`, which fails without the fix. In `wallet/till-locks-its-owner-out`, `wallet list` now takes 3 to 4 s.

**Cost.** A keep or a pay-back may be put off by a command. A process that is stopped while it waits delays each other opening by 3 s.

**What remains.** A command can still wait 5 s for a till, and fails if the machine is so slow that the till needs 7 s more to close the wallet. Commands that wait together get in in no fixed order.
