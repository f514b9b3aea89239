//! What stands in for a missing vote.

use std::borrow::Cow;

use foldhash::HashMap;
use tallyline_protocol::{PaymentId, Timestamp, ValidatorIndex};

use crate::cut::Cut;

/// The times of a cut's heads, and of the votes under them whose bodies were lost.
pub(super) struct Heads {
    pub times: Vec<Timestamp>,
    lost: HashMap<PaymentId, Vec<(ValidatorIndex, Timestamp)>>,
}

impl Heads {
    pub fn of(cut: &Cut) -> Self {
        let mut lost = HashMap::<_, Vec<_>>::default();
        for body in cut.losses.iter().map(|notice| &notice.lost) {
            body.ids
                .iter()
                .for_each(|&id| lost.entry(id).or_default().push((body.validator, body.timestamp)));
        }
        Self { times: cut.timestamps(), lost }
    }

    /// Every payment that a notice names.
    pub fn lost_ids(&self) -> impl Iterator<Item = PaymentId> {
        self.lost.keys().copied()
    }

    pub fn has_lost_vote(&self, id: &PaymentId) -> bool {
        self.lost.contains_key(id)
    }

    /// For each validator, a time that its vote for this payment is no earlier than, if the log does not show one.
    pub fn for_payment(&self, id: &PaymentId) -> Cow<'_, [Timestamp]> {
        let mut times = Cow::Borrowed(&self.times[..]);
        for &(validator, voted_at) in self.lost.get(id).into_iter().flatten() {
            let time = &mut times.to_mut()[validator.as_usize()];
            *time = voted_at.min(*time);
        }
        times
    }
}
