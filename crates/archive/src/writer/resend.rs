//! When a stuck payment is sent to the validators that have not voted for it.
//!
//! A payer's receipt may rest on votes that liars hide from the archive, and then only new honest votes can get the
//! payee paid. Waits are measured on the archive's own steady clock. Timestamps will not do: one fast clock would make
//! every payment look missed at once, and a slow one would never be asked.
//!
//! One examination of each bundle may send it sooner, on the terms of [`Haste`].

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Bundle, Quorum, Record, Timestamp, ValidatorIndex};
use tallyline_reader::Haste;

use crate::address::Address;

/// Any sooner, and a copy would only lengthen the queue of a validator that is working through a backlog.
const MISSED_AFTER: Duration = Duration::from_secs(1);
/// A log that has been silent for this long while others spoke is of a validator that would not answer.
const SILENCE: Duration = Duration::from_secs(1);
/// Half a minute of the peak. Any more wait for their next turn on the docket.
const MAX_OWED: usize = 1 << 16;

/// Stuck payments, and the validators that could still vote for some of them.
pub(crate) struct Resend {
    pub bundle: Arc<Bundle>,
    pub validators: BTreeSet<ValidatorIndex>,
}

pub(super) struct Resending {
    /// When each log last brought a record, and when any did.
    heard: Vec<Option<Duration>>,
    latest: Duration,
    pub haste: Haste,
    /// Bundles that were found stuck while there was no room to send them. They take turns, since some stay stuck.
    owed: BTreeSet<Address>,
    turns: VecDeque<Address>,
}

impl Resending {
    pub fn new(quorum: Quorum) -> Self {
        let (latest, owed, turns) = Default::default();
        Self { heard: vec![None; quorum.validators()], latest, haste: Haste::new(quorum), owed, turns }
    }

    pub fn handle_record(&mut self, record: &Record, now: Duration) {
        (self.heard[record.seal.header.validator.as_usize()], self.latest) = (Some(now), now);
        self.haste.handle_record(record, Timestamp::ZERO + now);
    }

    /// Whether it is time for a bundle's one chance to go early. The docket's pauses double, so this spans one.
    pub fn is_early(waited: Duration) -> bool {
        (Haste::AFTER..2 * Haste::AFTER).contains(&waited)
    }

    /// Whether a payment that has `waited` so long should be sent to `validator`.
    pub fn is_missed_by(&self, validator: ValidatorIndex, waited: Duration) -> bool {
        waited >= MISSED_AFTER
            && self.heard[validator.as_usize()].is_some_and(|heard| heard + SILENCE > self.latest)
    }

    pub fn owe(&mut self, bundle: Address) {
        if self.owed.len() < MAX_OWED && self.owed.insert(bundle) {
            self.turns.push_back(bundle);
        }
    }

    pub fn poll_owed(&mut self) -> Option<Address> {
        self.turns.pop_front().inspect(|bundle| _ = self.owed.remove(bundle))
    }
}
