//! What stands against the payments that are not confirmed.
//!
//! Two payments that overlap are never both confirmed. So every conflict is found by starting from the few payments that
//! are still without a quorum when they are reviewed, and all the others cost nothing.

use std::collections::BTreeMap;

use tallyline_protocol::{Account, Evidence, Fate, Opposition, Quorum, Range, ValidatorSet};

use super::index::Key;
use super::proofs::{casts, quote};
use super::rivals::Rivals;
use super::store::Store;

/// One payment, and the votes for and against it.
#[derive(Debug)]
pub(super) struct Dispute {
    pub(super) key: Key,
    pub(super) voters: ValidatorSet,
    pub(super) opposition: Opposition,
    /// A rival for each validator in `opposition.rivals`.
    pub(super) rivals: Vec<(Key, ValidatorSet)>,
}

impl Dispute {
    pub(super) fn fate(&self, quorum: Quorum) -> Fate {
        Fate::of(quorum, self.voters, &self.opposition)
    }

    /// Evidence against the validators, other than `ignored`, that voted both for the payment and for a rival.
    pub(super) fn evidence(&self, store: &Store, ignored: ValidatorSet) -> Vec<Evidence> {
        let mut evidence = Vec::new();
        for &(rival, voters) in &self.rivals {
            for voter in ((voters & self.voters) - ignored).iter() {
                let [first, second] = [self.key, rival].map(|key| {
                    let (copy, cast) = casts(store, store.places(key), voter).next().expect("it voted");
                    quote(store, copy, cast)
                });
                evidence.push(Evidence::OverlappingVotes(first, second));
            }
        }
        evidence
    }
}

/// Examines valid payments. Floors count only from `whole_logs`. Also returns how many claims were looked at.
pub(super) fn examine(store: &Store, payments: &[Key], whole_logs: ValidatorSet) -> (Vec<Dispute>, usize) {
    let mut by_payer: BTreeMap<Account, Vec<Key>> = BTreeMap::new();
    payments.iter().for_each(|&key| by_payer.entry(store.terms(key).payer).or_default().push(key));
    let hull = |keys: &[Key]| {
        let ranges = keys.iter().map(|&key| store.terms(key).range());
        ranges.reduce(|all, one| Range { start: all.start.min(one.start), end: all.end.max(one.end) })
    };
    let searches: Vec<_> = by_payer.iter().filter_map(|(&payer, keys)| Some((payer, hull(keys)?))).collect();
    let (mut disputes, mut work) = (Vec::with_capacity(payments.len()), 0);
    for (keys, found) in by_payer.into_values().zip(store.claims_on(&searches)) {
        work += found.len();
        let (mut claims, mut floors) = (Vec::new(), Vec::new());
        for (key, claim) in found {
            let voters = store.voters(key);
            claims.push((key, claim.range, voters));
            // A receipt may be ahead of the log, and of an earlier vote in it.
            if claim.floor.0 > 0
                && !store.places(key).any(|copy| store[copy.bundle].tally.has_receipt_votes())
            {
                floors.push((claim.floor, voters & whole_logs));
            }
        }
        let account = Rivals::new(claims, floors);
        disputes.extend(keys.into_iter().map(|key| {
            let range = store.terms(key).range();
            let (rivals, floors) = (account.of(key, range), account.floors_above(range.start));
            let against = rivals.iter().fold(ValidatorSet::default(), |all, &(_, voters)| all | voters);
            Dispute {
                key,
                voters: store.voters(key),
                opposition: Opposition { rivals: against, floors },
                rivals,
            }
        }));
    }
    (disputes, work)
}
