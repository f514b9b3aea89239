# A wallet whose bank is down cannot spend the units that led its batches

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** In a test of the wallet's state. After a batch, a bill for all that is left waits for the bank. So does the last of five bills
that are asked for together and add up to the whole balance. With the bank down it is not signed, and the wallet says so. Nothing is lost.

**Cause.** [A batch](N-wallet-same-instant.md) was led by a cancel of one unit, and only a new allowance brings a cancelled unit back.

**Fix.** The cancel is gone, and a batch's first bill leads it. The cancel was there to have the validators vote on a hash of the plan, for which a bill's terms have no room.
Its signature has. A payer can sign one id in many ways, a vote is for a bundle's leaf, which has the signature in it, and an honest validator votes for an id once. So the
wallet salts the leader's signature with the plan's hash, and signs the rest only on a receipt that has no vote for another valid signature. A wallet that sees such a vote for any of its
payments has a twin, and skips to that payment's reach, as if it had adopted it. A vote for a signature that does not hold is a liar's, and changes nothing.

No library in use lets its caller add to Ed25519's nonce. So each language has the eight lines of RFC 8032's signing, on its library's curve arithmetic, with the salt
hashed in after the secret prefix. Validators and verifiers are unchanged.

Two other ways were turned down. Twenty bits of the hash would fit in `issued_at`, but then a double payment would only be unlikely. Leading no batch when the unit is needed would not help a bill that comes later.

**Tests.** `a_wallet_spends_its_whole_balance_after_a_batch_while_its_bank_is_down`, which was expected to fail, and the SDK's test of that name. Against the old double payment: `twins_pay_no_bill_of_a_batch_twice`,
`twins_whose_leader_is_stamped_with_either_signature_pay_no_bill_twice`, `a_batch_stays_within_its_leaders_reach`, `a_liars_vote_for_a_forged_copy_of_its_leader_does_not_end_a_batch`, and the SDK's "pays no bill twice from a copy of its journal from
any moment of a batch" and "pays no bill of a batch twice when a twin has signed its leader alone". Each language tests that salted signatures hold, and share no nonce.

**Cost.** The signing code above. An old copy that meets a batch now sweeps up to the leader's reach, as it does for any bill. A batch has one payment fewer.

**What remains.** Nothing of this. If a caller gives up while its batch's leader is on its way, that bill's range is swept as before, and comes back through the bank.
