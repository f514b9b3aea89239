//! The bounds of all a bundle's payments from one sort.
//!
//! Each bound is the k-th smallest of a list, and two payments' lists differ only where a stamp leaves one of
//! them out. So every value that could be in a list is sorted once, and a payment's k-th is found by stepping
//! over the few that are not in its own. With no exclusions there are none to step over.

use tallyline_protocol::{
    Choice, Count, Fate, Kind, Positions, Quorum, Round, Standing, Sway, Timestamp, ValidatorSet,
};

use super::index::{BundleKey, Key};
use super::stamps::Stamps;
use super::store::Store;

/// What the votes held say: the confirmed timestamp if they are a quorum, and the range.
pub(super) type Bounds = (Option<Timestamp>, Sway);

/// For the payments whose only yeses are in the first stamps of round 0 on one bundle.
struct Ranking<'a> {
    quorum: Quorum,
    stamps: &'a Stamps,
    votes: Sorted<'a>,
    votes_else_heads: Sorted<'a>,
}

struct Sorted<'a> {
    values: Vec<(Timestamp, Presence<'a>)>,
    /// The ranks of the values that are not in every payment's list, ascending.
    conditional: Vec<usize>,
}

#[derive(Clone, Copy)]
enum Presence<'a> {
    Always,
    IfCovered(&'a Positions),
    IfLeftOut(&'a Positions),
}

/// What the votes and `heads` say of some entries of one bundle.
pub(super) fn bounds(
    store: &Store,
    bundle: BundleKey,
    positions: &[u16],
    heads: &[Timestamp],
) -> Vec<Bounds> {
    let (remembered, mut ranking) = (&store[bundle], None);
    // Neighbours mostly have the same votes, even when they were sent again, so the last answer often serves.
    let (mut last, mut pattern, mut last_pattern) = (None, Vec::new(), Vec::new());
    let bounds = |&position: &u16| {
        let key = Key { bundle, position };
        let is_copied = remembered.is_copied && !store.entry(key).copies().is_empty();
        let has_later_yeses =
            |place: Key| store[place.bundle].stamps.later_backers_at_most(place.index()) > 0;
        if (is_copied || remembered.stamps.rounds().is_some()) && store.places(key).any(has_later_yeses) {
            return one_by_one(store, key, heads);
        }
        if !is_copied && remembered.stamps.later_votes() == 0 {
            let ranking =
                ranking.get_or_insert_with(|| Ranking::new(store.quorum, &remembered.stamps, heads));
            return ranking.bounds(key.index());
        }
        pattern.clear();
        for place in store.places(key) {
            let stamps = &store[place.bundle].stamps;
            // Where votes came later, two payments may have the same voters and different times.
            let own = if stamps.later_votes() > 0 { u64::from(place.position) + 1 } else { 0 };
            pattern.extend(
                [own << 32 | u64::from(place.bundle.0)].into_iter().chain(stamps.voter_words(place.index())),
            );
        }
        let bounds =
            last.filter(|_| pattern == last_pattern).unwrap_or_else(|| one_by_one(store, key, heads));
        std::mem::swap(&mut pattern, &mut last_pattern);
        *last.insert(bounds)
    };
    positions.iter().map(bounds).collect()
}

/// The range rests on each validator's first yes, of whatever round, and the timestamp on those of the round that confirms.
fn one_by_one(store: &Store, key: Key, heads: &[Timestamp]) -> Bounds {
    let (quorum, tally, mut votes) = (store.quorum, store.tally(key), store.votes(key));
    let (Standing { fate, round }, sway) =
        (tally.standing(quorum, store.kind(key)), quorum.sway(&votes, heads));
    (ValidatorSet::all(quorum) - tally.voters(round, Choice::Yes))
        .iter()
        .for_each(|it| votes[it.as_usize()] = None);
    (quorum.confirmed(&votes).filter(|_| fate == Fate::Confirmed), sway)
}

impl<'a> Ranking<'a> {
    fn new(quorum: Quorum, stamps: &'a Stamps, heads: &[Timestamp]) -> Self {
        let (mut votes, mut stand_ins) =
            (Vec::with_capacity(heads.len()), Vec::with_capacity(2 * heads.len()));
        for (cast, &head) in stamps.first_stamps().iter().zip(heads) {
            match cast {
                None => stand_ins.push((head, Presence::Always)),
                Some(cast) if cast.whole => votes.push((cast.timestamp, Presence::Always)),
                Some(cast) => {
                    votes.push((cast.timestamp, Presence::IfCovered(cast.ballot().exclusions())));
                    stand_ins.push((head, Presence::IfLeftOut(cast.ballot().exclusions())));
                }
            }
        }
        let votes = Sorted::new(votes);
        stand_ins.extend(&votes.values);
        Self { quorum, stamps, votes, votes_else_heads: Sorted::new(stand_ins) }
    }

    fn bounds(&self, position: usize) -> Bounds {
        let held = self.stamps.votes_for(position);
        // Neither noes nor the payment's kind bear on a confirmation.
        let standing =
            Standing::of(self.quorum, Kind::Transfer, [Count { round: Round::FIRST, yes: held, no: 0 }]);
        let timestamp = self.votes.nth(held / 2, position).filter(|_| standing.fate == Fate::Confirmed);
        let min =
            self.votes_else_heads.nth(self.quorum.min_index(), position).expect("the list has n values");
        (timestamp, Sway { min, max: self.votes.nth(self.quorum.max_index(), position) })
    }
}

impl<'a> Sorted<'a> {
    fn new(mut values: Vec<(Timestamp, Presence<'a>)>) -> Self {
        // The stable sort is the one that takes advantage of a part that is sorted already.
        values.sort_by_key(|&(timestamp, _)| timestamp);
        let conditional =
            (0..values.len()).filter(|&rank| !matches!(values[rank].1, Presence::Always)).collect();
        Self { values, conditional }
    }

    /// The value at `index` in the list of the payment at `position`, if the list is that long.
    fn nth(&self, index: usize, position: usize) -> Option<Timestamp> {
        let mut rank = index;
        for &other in &self.conditional {
            if other > rank {
                break;
            }
            rank += usize::from(match self.values[other].1 {
                Presence::Always => false,
                Presence::IfCovered(exclusions) => exclusions.contains(position),
                Presence::IfLeftOut(exclusions) => !exclusions.contains(position),
            });
        }
        self.values.get(rank).map(|&(timestamp, _)| timestamp)
    }
}
