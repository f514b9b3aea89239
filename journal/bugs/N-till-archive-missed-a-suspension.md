# An archive that had missed a suspension locked a shop's wallet

Status: partly fixed

**Found by.** A tester of the clients.

**How it showed.** One archive was down while a shop's bank was suspended, and the other was down afterwards. The till signed a pay-back that validators refuse, and signed it again after each cancel. The shop could pay nobody, and no request ended.

**Cause.** Archives learnt amendments only from `publish` and from each other, and [a till took `catching_up` for no suspension](N-till-absent-archive-stops-pay-backs.md).

**Fix.** Validators and gateways already read an archive's list each second. They now give it an amendment that it lacks.

**Tests.** `a_node_gives_an_archive_the_amendment_that_it_has_missed` and `wallet/archive-that-missed-a-suspension`.

**Cost.** None that is known.

**What remains.** A till can still sign such a pay-back in the seconds before the archive is given the amendment, or if the only archive in reach hides it. That
[holds up the shop's bills](N-wallet-suspension-locks-a-payer.md) until the shop cancels it or the bank is resumed. Once an archive has shown the suspension, the pay-back is not signed again.
