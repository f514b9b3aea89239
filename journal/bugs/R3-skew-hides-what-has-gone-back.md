# A clock that was 2 s out made `returned` null for good

**Found by** testers of the clients and of the record (models).

**How it showed.** With every archive up, `returned` stayed null at a till whose clock was 3 s fast, and at every till beside one slow and one dead validator.

**Cause.** A fresh list also had to reach to within 2 s of the till's or the archive's clock.

**Fix.** Freshness is enough. See [A till says only what it knows](../wallets/what-a-till-knows.md).

**Test.** `what_has_gone_back_is_known_however_far_the_validators_clocks_are_behind`.

**Cost.** A till that is not abreast asks for a fresh list by label, which takes the archives a round trip to the validators.
