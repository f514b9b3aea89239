//! The bounds of all a bundle's payments from one sort.
//!
//! Each bound is the k-th smallest of a list, and two payments' lists differ only where a stamp leaves one of
//! them out. So every value that could be in a list is sorted once, and a payment's k-th is found by stepping
//! over the few that are not in its own. With no exclusions there are none to step over.

use tallyline_protocol::{Exclusions, Quorum, Sway, Timestamp};

use super::index::{BundleKey, Key};
use super::store::Store;
use super::tally::Tally;

/// What the votes held say: the confirmed timestamp if they are a quorum, and the range.
pub(super) type Bounds = (Option<Timestamp>, Sway);

/// For the payments whose only votes are the first stamps on one bundle.
struct Ranking<'a> {
    quorum: Quorum,
    tally: &'a Tally,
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
    IfCovered(&'a Exclusions),
    IfLeftOut(&'a Exclusions),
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
        if !is_copied && remembered.tally.later_votes() == 0 {
            let ranking = ranking.get_or_insert_with(|| Ranking::new(store.quorum, &remembered.tally, heads));
            return ranking.bounds(key.index());
        }
        pattern.clear();
        for place in store.places(key) {
            let tally = &store[place.bundle].tally;
            // Where votes came later, two payments may have the same voters and different times.
            let own = if tally.later_votes() > 0 { u64::from(place.position) + 1 } else { 0 };
            pattern.extend(
                [own << 32 | u64::from(place.bundle.0)].into_iter().chain(tally.voter_words(place.index())),
            );
        }
        let bounds = last.filter(|_| pattern == last_pattern).unwrap_or_else(|| {
            let votes = store.votes(key);
            (store.quorum.confirmed(&votes), store.quorum.sway(&votes, heads))
        });
        std::mem::swap(&mut pattern, &mut last_pattern);
        *last.insert(bounds)
    };
    positions.iter().map(bounds).collect()
}

impl<'a> Ranking<'a> {
    fn new(quorum: Quorum, tally: &'a Tally, heads: &[Timestamp]) -> Self {
        let (mut votes, mut stand_ins) =
            (Vec::with_capacity(heads.len()), Vec::with_capacity(2 * heads.len()));
        for (cast, &head) in tally.first_stamps().iter().zip(heads) {
            match cast {
                None => stand_ins.push((head, Presence::Always)),
                Some(cast) if cast.whole => votes.push((cast.timestamp, Presence::Always)),
                Some(cast) => {
                    votes.push((cast.timestamp, Presence::IfCovered(cast.exclusions())));
                    stand_ins.push((head, Presence::IfLeftOut(cast.exclusions())));
                }
            }
        }
        let votes = Sorted::new(votes);
        stand_ins.extend(&votes.values);
        Self { quorum, tally, votes, votes_else_heads: Sorted::new(stand_ins) }
    }

    fn bounds(&self, position: usize) -> Bounds {
        let held = self.tally.votes_for(position);
        let timestamp = self.votes.nth(held / 2, position).filter(|_| held >= self.quorum.size());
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
