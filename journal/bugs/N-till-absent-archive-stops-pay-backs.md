# With one archive down and the other restarted, nothing went back to another bank

Status: fixed

**Found by.** A tester of the last fixes.

**How it showed.** In Rust and in the SDK, a payment of the wrong amount from another bank's customer was not paid back until the second archive was up.

**Cause.** A till asks the archives for amendments before such a pay-back, so as not to sign one that validators refuse. An archive says `catching_up` about amendments until it has heard every other since its start, and
[an earlier fix](N-clients-new-refusals.md) stopped counting that as an answer.

**Fix.** For a pay-back it counts again. `amendment fetch` still fails on it.

**Tests.** `a_till_pays_back_to_another_bank_though_its_archive_waits_for_another`, the SDK's "an archive that waits for another has still answered", and the script `wallet/one-archive-away-stops-pay-backs`.

**Cost.** If the shop's bank is suspended, and the only archive in reach has yet to learn that, the till can sign a pay-back that validators refuse. It holds up the shop's bills until it is cancelled or the bank is resumed. A lying archive could already cause that. It was [worse than this says, and has been fixed](N-till-archive-missed-a-suspension.md).
