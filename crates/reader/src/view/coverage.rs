//! Which votes the reader may lack although it has read past them, and so where a head may stand in for a vote.

use tallyline_protocol::{LostBody, Quorum, Timestamp, ValidatorIndex, ValidatorSet};

use super::heads::Heads;
use super::index::{BundleKey, Key};
use super::lost_votes::LostVotes;
use super::ranking::{self, Bounds};
use super::store::Store;

#[derive(Debug)]
pub(super) struct Coverage {
    pub(super) heads: Heads,
    pub(super) lost_votes: LostVotes,
}

impl Coverage {
    pub(super) fn new(quorum: Quorum) -> Self {
        Self { heads: Heads::new(quorum), lost_votes: LostVotes::default() }
    }

    pub(super) fn handle_loss(&mut self, lost: &LostBody, past_perfect: Timestamp) {
        if let Err(issued_by) = self.lost_votes.insert(lost, past_perfect) {
            self.heads.set_aside(lost.validator, issued_by);
        }
    }

    /// Whether any validator's vote for the payment may have been missed or forgotten.
    pub(super) fn is_historical(&self, store: &Store, key: Key) -> bool {
        let horizon = self.heads.horizon().max(self.lost_votes.forgotten_until());
        store.entry(key).is_partial || Some(store.issued_at(key)) <= horizon
    }

    /// The validators whose votes for the payment may be behind their heads, if there are any.
    fn unseen_voters(&self, store: &Store, key: Key) -> Option<ValidatorSet> {
        let lost = || self.lost_votes.get(&store.id(key)).map(|lost| lost.voters);
        self.is_historical(store, key).then(|| ValidatorSet::all(store.quorum)).or_else(lost)
    }

    /// Whether someone else may hold a receipt, with votes that liars hide or that the reader has missed.
    pub(super) fn may_be_final(&self, store: &Store, key: Key) -> bool {
        let voters = || store.voters(key) | self.lost_votes.possible_voters(&store.id(key));
        self.is_historical(store, key) || is_quorum_with_liars(store.quorum, voters())
    }

    /// Whether it may have had a quorum by `time`, with votes that liars hide, or that the reader has not read or no longer has.
    pub(super) fn may_have_missed_quorum(&self, store: &Store, key: Key, time: Timestamp) -> bool {
        let is_unread = |validator: &ValidatorIndex| self.heads.usable()[validator.as_usize()] <= time;
        let unread: ValidatorSet = ValidatorSet::all(store.quorum).iter().filter(is_unread).collect();
        let possible = store.voters(key) | self.lost_votes.possible_voters(&store.id(key)) | unread;
        self.is_historical(store, key) || is_quorum_with_liars(store.quorum, possible)
    }

    /// The bounds that the votes and heads now give for some entries of one bundle.
    pub(super) fn bounds(&self, store: &Store, bundle: BundleKey, positions: Vec<u16>) -> Vec<(Key, Bounds)> {
        let mut all = Vec::with_capacity(positions.len());
        // Payments that can use the same heads are ranked together.
        let mut groups: Vec<(Option<ValidatorSet>, Vec<u16>)> = Vec::new();
        for position in positions {
            let unseen = self.unseen_voters(store, Key { bundle, position });
            match groups.iter_mut().find(|group| group.0 == unseen) {
                Some(group) => group.1.push(position),
                None => groups.push((unseen, vec![position])),
            }
        }
        for (unseen, positions) in groups {
            let mut heads = self.heads.usable().to_vec();
            let distrust = |voter: ValidatorIndex| heads[voter.as_usize()] = Timestamp::ZERO;
            unseen.unwrap_or_default().iter().for_each(distrust);
            let keys = positions.iter().map(|&position| Key { bundle, position });
            for (key, (timestamp, sway)) in keys.zip(ranking::bounds(store, bundle, &positions, &heads)) {
                all.push((key, (timestamp, store.entry(key).sway.narrowed_by(&sway))));
            }
        }
        all
    }
}

pub(super) fn is_quorum_with_liars(quorum: Quorum, voters: ValidatorSet) -> bool {
    voters.len() + quorum.byzantine() >= quorum.size()
}
