//! A history that is small enough to carry away from a run at the peak.
//!
//! Every observer keeps all that it saw of the same few accounts, which it knows by their keys, and of every cheat.
//! An account's payments can clash only with each other, so each promise can be judged on that part as on the whole.
//! Honest payments, kept or not, also go into a census: for each second, how many there were and the sum of their ids.
//! Ids are hashes, so two observers with the same count and sum saw the same payments, in whatever order.

use std::collections::BTreeMap;
use std::num::NonZero;

use tallyline_protocol::{PaymentId, Terms};

use super::{Event, Stage};
use crate::clock::second_of;
use crate::workload::Kind;

/// One observer's choice of what to keep, and its census.
#[derive(Debug)]
pub struct Sampler {
    one_in: NonZero<u64>,
    /// The count and the wrapping sum, by the second in which the payments were due.
    census: BTreeMap<(Stage, u64), (u64, u64)>,
}

impl Default for Sampler {
    fn default() -> Self {
        Self::new(NonZero::<u64>::MIN)
    }
}

impl Sampler {
    /// Keeps one account in so many. If that is all of them, it takes no census.
    pub fn new(one_in: NonZero<u64>) -> Self {
        Self { one_in, census: BTreeMap::new() }
    }

    /// Whether the history is to hold what was seen of this payment.
    pub fn keeps(&self, terms: &Terms) -> bool {
        prefix(&terms.payer.key.0) % self.one_in == 0
            || !Kind::of(&terms.reference).is_some_and(Kind::is_honest)
    }

    /// Counts an honest payment. It must come here once for each stage.
    pub fn count(&mut self, stage: Stage, id: PaymentId, terms: &Terms) {
        if self.one_in.get() > 1 {
            let (count, sum) = self.census.entry((stage, second_of(terms.issued_at))).or_default();
            (*count, *sum) = (*count + 1, sum.wrapping_add(prefix(&id.0)));
        }
    }

    /// The census, as the last lines of a history.
    pub fn take_census(&mut self) -> impl Iterator<Item = Event> + use<> {
        let line = |((stage, second), (count, sum))| Event::Census { stage, second, count, sum };
        std::mem::take(&mut self.census).into_iter().map(line)
    }
}

/// The first eight bytes of a key or an id, which are as good as random.
pub fn prefix(bytes: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("eight of thirty-two"))
}
