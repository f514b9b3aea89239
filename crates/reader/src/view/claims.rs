//! What each remembered payment claims of its payer's line, kept apart from the payments so that all can be searched quickly.
//!
//! A search goes through all of memory, at about a nanosecond a payment. An index by payer would cost a hundred times
//! that for every payment, and hardly any is ever looked for.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use tallyline_protocol::{Account, Bundle, Claim, Kind, Range};

use super::index::{BundleKey, Key};

const FILTER_BITS: usize = 1 << 18;

/// A keyed hash of an account.
pub(super) type Payer = u32;

/// The part of the line that a claim's signer did not know, up to the claim's end. The spans of two rivals overlap.
pub(super) fn span(claim: &Claim) -> Range {
    if claim.kind == Kind::Transfer { Range { start: claim.known, ..claim.range } } else { claim.range }
}

#[derive(Debug, Default)]
pub(super) struct Claims {
    /// Both by position.
    bundles: BTreeMap<BundleKey, (Vec<Payer>, Vec<Claim>)>,
    seed: RandomState,
}

impl Claims {
    pub(super) fn insert(&mut self, key: BundleKey, bundle: &Bundle) {
        let columns = match bundle.shown() {
            Some(payments) => {
                payments.iter().map(|it| (self.payer(&it.terms.payer), it.terms.claim())).unzip()
            }
            // A veil hides the payer, so no rivals can be found. The id takes the payer's place, and matches only copies.
            None => (bundle.ids().iter().map(|id| self.seed.hash_one(id) as Payer).collect(), Vec::new()),
        };
        self.bundles.insert(key, columns);
    }

    pub(super) fn remove(&mut self, key: BundleKey) {
        self.bundles.remove(&key);
    }

    pub(super) fn payers(&self, key: BundleKey) -> &[Payer] {
        &self.bundles[&key].0
    }

    /// For each of `searches`, in order of arrival, the claims whose spans overlap its range.
    /// Two accounts may share a hash, so `is_of` has the last word.
    pub(super) fn search(
        &self,
        searches: &[(Account, Range)],
        is_of: impl Fn(Key, Account) -> bool,
    ) -> Vec<Vec<(Key, Claim)>> {
        let (mut filter, mut wanted) =
            (vec![0u64; FILTER_BITS / 64], HashMap::<Payer, Vec<usize>>::default());
        let bit = |payer: Payer| (payer as usize % FILTER_BITS / 64, 1u64 << (payer % 64));
        for (search, payer) in searches.iter().map(|(account, _)| self.payer(account)).enumerate() {
            filter[bit(payer).0] |= bit(payer).1;
            wanted.entry(payer).or_default().push(search);
        }
        let mut found = vec![Vec::new(); searches.len()];
        for (&bundle, (payers, claims)) in self.bundles.iter().take_while(|_| !searches.is_empty()) {
            let payers = payers.iter().enumerate();
            for (index, payer) in payers.filter(|&(_, &payer)| filter[bit(payer).0] & bit(payer).1 != 0) {
                for &search in wanted.get(payer).into_iter().flatten() {
                    let ((account, range), claim) = (searches[search], claims[index]);
                    let key = Key { bundle, position: index as u16 };
                    if span(&claim).overlaps(&range) && is_of(key, account) {
                        found[search].push((key, claim));
                    }
                }
            }
        }
        found
    }

    fn payer(&self, account: &Account) -> Payer {
        self.seed.hash_one(account) as Payer
    }
}
