# A wallet gave up its history on one archive's word

*Superseded: [wallets no longer skip lost history](../wallets/no-skips.md).*

**Found by** a tester of the clients (a model).

**How it showed.** A wallet ran `wallet restore --skip-lost-history` while one archive of three listed nothing, and the other two were down or 1.2 s away.
No archive had lost anything. The wallet gave up all below its floor, and then paid two old bills again.

**Cause.** The skip asked only whether the last look had heard from some archive. A look waits a second for the others, and is content without them.

**Fix.** The skip reads the line from every archive itself, and fails unless each has answered. A majority would not do, since a restore is promised with one honest archive that has the history.
It reads again for as long as that brings proofs, because one archive may fill the hole at which another stopped.

**Cost.** An archive that is gone for good must be removed before a wallet can skip.

**Test.** `history_is_given_up_only_once_every_archive_has_answered` in `crates/wallet`.

**The same mistake elsewhere.** The SDK's `skipLostHistory` was written from the faulty code. It now has the same rule, and the test `gives up history only once every archive has answered`.
