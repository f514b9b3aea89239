//! A cut-off: what counts as final before a time, and how far the logs can show that.

use tallyline_protocol::{
    Choice, Confirmation, MAX_ISSUED_AHEAD, MAX_LIFETIME, Network, Quorum, Receipt, Round, Tally, Timestamp,
    ValidatorIndex, ValidatorSet,
};

use crate::cut::Cut;
use crate::error::Error;
use crate::source::Source;

/// A time up to which to settle, with the logs that are not known that far.
#[derive(Clone, Copy, Debug)]
pub struct CutOff<'a> {
    pub(crate) time: Timestamp,
    /// Only a seal of that time or later shows that a log has no more votes before it. That every source ends there shows nothing.
    pub(crate) short: ValidatorSet,
    pub(crate) newest: &'a Cut,
    /// A time that is known to have come.
    present: Timestamp,
}

impl<'a> CutOff<'a> {
    /// For someone who has the logs up to `newest`.
    pub fn new(network: &Network, time: Timestamp, newest: &'a Cut) -> Self {
        let heads = newest.timestamps();
        let short =
            network.validators().map(|(validator, _)| validator).filter(|it| heads[it.as_usize()] < time);
        Self { time, short: short.collect(), newest, present: newest.quorum_time(network) }
    }

    /// The same for someone whose clock says `now`, since the logs may be an old copy.
    pub fn seen_at(self, now: Timestamp) -> Self {
        Self { present: self.present.max(now), ..self }
    }

    /// Whether every log is known up to it.
    pub fn is_passed_by_all(&self) -> bool {
        self.short.is_empty()
    }

    /// Whether a payment with these votes may have had its quorum in time, by votes in the parts of logs that are not known.
    /// A log that is known beyond `last_vote` has no more of them.
    pub(crate) fn leaves_open(&self, quorum: Quorum, tally: &Tally, last_vote: Timestamp) -> bool {
        let may_vote = |it: &ValidatorIndex| {
            self.newest.heads[it.as_usize()].is_none_or(|head| head.header.timestamp <= last_vote)
        };
        let unknown: ValidatorSet = self.short.iter().filter(may_vote).collect();
        tally.counts().any(|count| {
            let [yes, no] = [Choice::Yes, Choice::No].map(|choice| tally.voters(count.round, choice));
            (yes | (unknown - no)).len() >= quorum.size()
        })
    }

    /// Whether a payment with these votes may have had its quorum in time, if liars have kept theirs out of the logs. Only a
    /// receipt could show that. `lost_by` have lost its bundle.
    pub(crate) fn hangs_on_a_receipt(&self, quorum: Quorum, tally: &Tally, lost_by: ValidatorSet) -> bool {
        tally.counts().any(|count| {
            let possible = tally.voters(count.round, Choice::Yes) | self.short | lost_by;
            possible.len() + quorum.byzantine() >= quorum.size()
        })
    }

    /// `cut`, with all the rest of each log whose very next date is too late to be true of a first vote on a payment made in time.
    /// `None` if no log is so, or if most are, which is an outage.
    pub(crate) fn past_leaps(&self, cut: &Cut, source: &dyn Source) -> Result<Option<Cut>, Error> {
        let (mut wider, latest_true) = (cut.clone(), self.time + MAX_LIFETIME + MAX_ISSUED_AHEAD);
        let mut leapt = 0;
        for &head in self.newest.heads.iter().flatten() {
            let (validator, end) = (head.header.validator, cut.end(head.header.validator));
            if self.newest.stretches(validator).any(|stretch| stretch.contains(&end)) {
                let next = source.records(validator, end).and_then(|mut records| records.next().transpose());
                let next = next.map_err(|fault| fault.at(validator, end))?;
                if next.is_some_and(|record| record.seal.header.timestamp > latest_true) {
                    wider.heads[validator.as_usize()] = Some(head);
                    leapt += 1;
                }
            }
        }
        Ok((wider != *cut && 2 * leapt <= cut.heads.len())
            .then(|| wider.with_gaps_of(self.newest).following(cut)))
    }

    /// Whether a verified receipt's votes were all cast before it.
    ///
    /// The true dates of a payment's first votes lie within its lifetime of each other. A later round has no deadline, so only the present
    /// bounds its dates. One that is further ahead comes from a liar, or from a clock that once leapt, and counts for nothing: it would keep
    /// the payment out of every statement until that date.
    ///
    /// `is_confirmed_past_leaps` is about [`Self::past_leaps`], which cannot tell a later round's leap from a validator's downtime.
    pub(crate) fn admits(
        &self,
        receipt: &Receipt,
        confirmation: &Confirmation,
        is_confirmed_past_leaps: bool,
    ) -> bool {
        let is_first = confirmation.round() == Round::FIRST;
        let latest_true =
            if is_first { confirmation.timestamp() } else { self.present } + MAX_LIFETIME + MAX_ISSUED_AHEAD;
        is_first && is_confirmed_past_leaps
            || receipt.0.votes().all(|vote| vote.timestamp < self.time || vote.timestamp > latest_true)
    }
}
