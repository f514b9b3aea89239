# A wallet did not ask for what it lacked, and paid nothing more

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** In two ways. An SDK wallet that was killed just after saving that it was busy failed every `pay` with `unfunded`. And a restored
wallet, in either language, waited for ever for a cancel that lay below a floor.

**Cause.** The SDK's journal holds allowances only inside payments, so the sweep went beyond the last one. The cancel had too few votes to take its
points alone, validators would give it no more, and the wallet did not look for the payments that had the rest.

**Fix.** The SDK asks its bank before such a sweep. Once a cancel below a floor has shown its votes, the wallet goes back to the archives.

**Tests.** `a_cancel_below_a_floor_does_not_keep_the_wallet_from_asking_for_the_rest`, its namesake in the SDK, and the SDK's "pays after a kill just
as it became busy with money that its journal does not show". All failed before.

**Cost.** None.
