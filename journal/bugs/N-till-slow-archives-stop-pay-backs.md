# A till paid nothing back to another bank while its archives took over a second to answer

Status: fixed

**Found by.** A tester of the fixes to banks and pay-backs.

**How it showed.** With every archive 1.2 s away, a till named a payment `wrong_amount`, paid nothing back in 45 s, and logged nothing. The SDK's did the same at 2.2 s.

**Cause.** The fix of [a suspended shop's lock](N-till-suspended-shop-is-locked.md) made a pay-back wait for an archive's amendments. That question had 1 s, or 2 s in the SDK, where all others have 3 s.

**Fix.** If no archive answers within the second, the till asks again and waits 3 s, and warns if that fails too. So does a wallet before it refuses a payee's bank. The SDK waits 3 s.

**Tests.** `a_till_pays_back_to_another_bank_though_its_archive_takes_over_a_second`, the SDK's "an archive has as long for its amendments as for any other answer", and `wallet/slow-archives-stop-pay-backs`.

**Cost.** While an archive hangs, the SDK's pay-back to another bank, and its refusal of a payee's bank, take 3 s instead of 2. While all hang, the Rust wallet's refusal takes 4 s instead of 1.

**What remains.** An archive that takes over 3 s has not answered, here as everywhere.
