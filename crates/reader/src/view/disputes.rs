//! What stands against the payments that are not confirmed.
//!
//! Two rivals are never both confirmed. So every conflict is found by starting from the few payments that are still without a
//! quorum when they are reviewed, and all the others cost nothing.

use std::collections::BTreeMap;

use tallyline_protocol::{Account, Choice, Claim, Evidence, PaymentVote, Range, Round, Tally, ValidatorSet};

use super::cast::Cast;
use super::claims::span;
use super::index::Key;
use super::rivals;
use super::store::Store;

/// One payment, and the votes for and against it.
#[derive(Debug)]
pub(super) struct Dispute {
    pub(super) key: Key,
    /// With the yeses for its rivals as noes.
    pub(super) tally: Tally,
    /// In each round, one rival for each validator that voted for any.
    pub(super) rivals: Vec<(Round, Key, ValidatorSet)>,
}

impl Dispute {
    /// Those that voted yes in round 0.
    pub(super) fn first_voters(&self) -> ValidatorSet {
        self.tally.voters(Round::FIRST, Choice::Yes)
    }

    /// Evidence against the validators, other than `ignored`, that voted in one round both for the payment and for a rival.
    pub(super) fn evidence(&self, store: &Store, mut ignored: ValidatorSet) -> Vec<Evidence> {
        let mut evidence = Vec::new();
        for &(round, rival, voters) in &self.rivals {
            for voter in
                (voters & self.tally.voters(round, Choice::Yes)).iter().filter(|&it| ignored.insert(it))
            {
                let [first, second] = [self.key, rival].map(|key| {
                    let (copy, cast) =
                        store.find(store.places(key), voter, (round, Choice::Yes)).expect("it voted");
                    quote(store, copy, cast)
                });
                evidence.push(Evidence::OverlappingVotes(first, second));
            }
        }
        evidence
    }
}

/// Examines valid payments. Also returns how many claims were looked at.
pub(super) fn examine(store: &Store, payments: &[Key]) -> (Vec<Dispute>, usize) {
    let mut by_payer: BTreeMap<Account, Vec<(Key, Claim)>> = BTreeMap::new();
    let (mut disputes, mut work) = (Vec::with_capacity(payments.len()), 0);
    let unopposed = |key| Dispute { key, tally: store.tally(key), rivals: Vec::new() };
    for &key in payments {
        match store.terms(key) {
            Some(terms) => by_payer.entry(terms.payer).or_default().push((key, terms.claim())),
            None => disputes.push(unopposed(key)),
        }
    }
    let hull = |payments: &[(Key, Claim)]| {
        let spans = payments.iter().map(|(_, claim)| span(claim));
        spans.reduce(|all, one| Range { start: all.start.min(one.start), end: all.end.max(one.end) })
    };
    let searches: Vec<_> = by_payer.iter().filter_map(|(&payer, it)| Some((payer, hull(it)?))).collect();
    for (payments, found) in by_payer.into_values().zip(store.claims_on(&searches)) {
        let first = disputes.len();
        disputes.extend(payments.iter().map(|&(key, _)| unopposed(key)));
        work += found.len();
        // A payment always finds itself.
        if found.len() < 2 {
            continue;
        }
        let mut backed = BTreeMap::<Round, Vec<_>>::new();
        for (key, claim) in found {
            let tally = store.tally(key);
            for round in tally.counts().filter(|count| count.yes > 0).map(|count| count.round) {
                backed.entry(round).or_default().push((key, claim, tally.voters(round, Choice::Yes)));
            }
        }
        work += backed.len().saturating_sub(1) * payments.len();
        for (round, backed) in backed {
            // Liars can name any number of rounds. Their yeses matter only to a payment that has votes of that round.
            let voters = backed.iter().fold(ValidatorSet::default(), |all, it| all | it.2);
            let is_vouched = round == Round::FIRST || voters.len() > store.quorum.byzantine();
            let (concerned, payments): (Vec<_>, Vec<_>) = (disputes[first..]
                .iter_mut()
                .zip(payments.iter().copied()))
            .filter(|(dispute, _)| is_vouched || dispute.tally.counts().any(|count| count.round == round))
            .unzip();
            for (dispute, rivals) in concerned.into_iter().zip(rivals::of(&payments, &backed)) {
                for (rival, voters) in rivals {
                    dispute.tally.add(round, Choice::No, voters);
                    dispute.rivals.push((round, rival, voters));
                }
            }
        }
    }
    (disputes, work)
}

/// A vote on one copy of a payment, as evidence quotes it.
pub(super) fn quote(store: &Store, copy: Key, cast: &Cast) -> PaymentVote {
    let stamps = &store[copy.bundle].stamps;
    PaymentVote {
        payment: stamps.bundle.payments()[copy.index()],
        place: stamps.place(copy.index()),
        vote: cast.vote(),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tallyline_protocol::Bundle;
    use tallyline_protocol::sample::Sample;

    use super::*;
    use crate::view::past::Past;

    /// An open bug: the spans of a run all overlap, so one turn can go through most of a reader's memory while new payments wait.
    #[test]
    #[should_panic(expected = "it looks at 200 claims")]
    fn a_dispute_costs_no_look_at_the_rest_of_its_run() {
        let sample = Sample::new(1, 6);
        let payments = (0..200).map(|offset| sample.run_payment(0, 1, offset, 1)).collect();
        let mut store = Store::new(sample.network.quorum(), Past::new(std::env::temp_dir()));
        let bundle = store.insert(&Arc::new(Bundle::new(&sample.network, payments)), None);
        store[bundle].invalid = Some(Vec::new());
        let (_, claims) = examine(&store, &[Key { bundle, position: 0 }]);
        assert!(claims < 10, "it looks at {claims} claims");
    }
}
