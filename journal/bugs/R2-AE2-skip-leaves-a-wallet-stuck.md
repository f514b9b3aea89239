# After lost history, a wallet that lacks its own receipts cannot pay

*Superseded: [wallets no longer skip lost history](../wallets/no-skips.md).*

**Open.** Found by a tester of the clients (a model).

**How it shows.** Every archive has lost history, and the bank has kept its disks. A wallet is restored from its key, or has never heard of a pay-back from its account.
`wallet restore --skip-lost-history` runs out of time and blames the validators, and no bill is paid. The bank can still withdraw the money, and a device that has its own receipts still pays.

**Cause.** The skip gives up only what lies below the floor, and a floor never covers an account's last two runs.

**Not tried.** The wallet could skip as far as the bank's sum of what is paid, withdrawn and released. But a sum does not say which points those are, so it could give up unspent ones, and
the wallet's log allows no skip above the floor. It needs the bank to sign how far the line is settled without a hole, which is a change of protocol.

**Test.** `open-bugs/skip-leaves-a-wallet-that-had-paid-stuck.py`.
