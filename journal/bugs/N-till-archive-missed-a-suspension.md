# An archive that had missed a suspension locked a shop's wallet

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** One archive was down while a shop's bank was suspended, and the other was down afterwards. The till signed a pay-back that validators refuse, and signed it again after each cancel. The shop could pay nobody, and no request ended.

**Cause.** Archives learnt amendments only from `publish` and from each other, and [a till took `catching_up` for no suspension](N-till-absent-archive-stops-pay-backs.md).

**Fix.** Validators and gateways already read an archive's list each second. They now give it an amendment that it lacks. A till can still sign such a pay-back before then,
but [the next bill or keep cancels it](N-wallet-suspension-locks-a-payer.md), and the wallet saves the suspension, so it is not signed again until the bank is resumed.

**Tests.** `a_node_gives_an_archive_the_amendment_that_it_has_missed`, those of the other fix, and `wallet/archive-that-missed-a-suspension`.

**Cost.** None that is known, beyond the other fix's.

**What remains.** If the only archive in reach hides the suspension, the pay-back holds up the shop's bills until another archive is back or the bank is resumed.
