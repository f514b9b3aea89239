//! What stands in for a missing vote.

use std::borrow::Cow;

use foldhash::HashMap;
use tallyline_protocol::{MAX_ISSUED_AHEAD, PaymentId, Timestamp, ValidatorIndex};

use crate::cut::{Cut, Hole};

/// The times of a cut's heads, and of the votes under them whose bodies or records were lost.
pub(super) struct Heads {
    pub times: Vec<Timestamp>,
    lost: HashMap<PaymentId, Vec<(ValidatorIndex, Timestamp)>>,
    holes: Vec<Hole>,
}

impl Heads {
    pub fn of(cut: &Cut) -> Self {
        let mut lost = HashMap::<_, Vec<_>>::default();
        for body in cut.losses.iter().map(|notice| &notice.lost) {
            body.ids
                .iter()
                .for_each(|&id| lost.entry(id).or_default().push((body.validator, body.timestamp)));
        }
        Self { times: cut.timestamps(), lost, holes: cut.holes.clone() }
    }

    /// Whether the payment may have a vote under the heads that the log does not show.
    pub fn has_lost_vote(&self, id: &PaymentId, issued_at: Timestamp) -> bool {
        self.lost.contains_key(id) || self.holes_since(issued_at).next().is_some()
    }

    /// How far each log is whole.
    pub fn before_holes(&self) -> Vec<Timestamp> {
        self.lowered(self.holes.iter().map(|hole| (hole.validator(), hole.began()))).into_owned()
    }

    /// An honest validator stamps no payment that is dated further ahead than this.
    fn holes_since(&self, issued_at: Timestamp) -> impl Iterator<Item = &Hole> {
        self.holes.iter().filter(move |hole| issued_at.since(hole.after.header.timestamp) <= MAX_ISSUED_AHEAD)
    }

    /// For each validator, a time that its vote for this payment is no earlier than, if the log does not show one.
    pub fn for_payment(&self, id: &PaymentId, issued_at: Timestamp) -> Cow<'_, [Timestamp]> {
        let holes = self.holes_since(issued_at).map(|hole| (hole.validator(), hole.began()));
        self.lowered(self.lost.get(id).into_iter().flatten().copied().chain(holes))
    }

    fn lowered(&self, votes: impl Iterator<Item = (ValidatorIndex, Timestamp)>) -> Cow<'_, [Timestamp]> {
        let mut times = Cow::Borrowed(&self.times[..]);
        for (validator, voted_at) in votes {
            let time = &mut times.to_mut()[validator.as_usize()];
            *time = voted_at.min(*time);
        }
        times
    }
}
