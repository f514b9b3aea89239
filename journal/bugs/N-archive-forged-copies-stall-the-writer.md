# A liar's forged copies of one payment slow an archive's writer

Status: fixed

**Found by.** A tester of the fixes to archives.

**How it showed.** One liar, within its budget of bytes, made an archive confirm honest payments up to 2.8 s after their receipts, and later the longer it went on.

**Cause.** [The fix of H6](H6-padded-history.md) walked all of a payment's other copies once for each forged one, outside any limit on work. Rivals at the head of each bundle kept the review from setting the copies aside first.

**Fix.** The copies are walked once for each payment in the bundle.

**Tests.** `a_bundle_of_forged_copies_costs_one_walk_and_not_one_for_each`, and the script `reader/forged-copies-stall-an-archive`.

**Cost.** None.

**What remains.** That one walk is as long as the payment has copies that are not yet set aside. The script runs for 70 s, and a longer attack was not tried.
