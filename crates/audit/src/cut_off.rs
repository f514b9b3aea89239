//! A cut-off: what counts as final before a time, and how far the logs can show that.
//!
//! Two runs must give the same payments, or one of them must refuse. So only votes in the logs count: a liar can sign one outside its
//! log at any time, with any date. Nothing here reads a clock, and a log whose dates are false is not taken to have passed the cut-off
//! while it can still get a vote that would count.

use tallyline_protocol::{
    Choice, MAX_ISSUED_AHEAD, MAX_LIFETIME, Network, Quorum, Round, Tally, Timestamp, ValidatorIndex,
    ValidatorSet,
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
    /// The logs that have leapt over it. Nothing shows on which side of it their later votes were cast, so those count as before.
    pub(crate) leapt: ValidatorSet,
    /// Whether a quorum has reached the date to which one of them leapt, so that it may only have been down.
    may_be_downtime: bool,
    pub(crate) newest: &'a Cut,
    /// A time that a quorum of the logs has reached.
    present: Timestamp,
}

impl<'a> CutOff<'a> {
    /// For someone who has the logs up to `newest`.
    pub fn new(network: &Network, time: Timestamp, newest: &'a Cut) -> Self {
        let heads = newest.timestamps();
        let short =
            network.validators().map(|(validator, _)| validator).filter(|it| heads[it.as_usize()] < time);
        Self {
            time,
            short: short.collect(),
            leapt: ValidatorSet::default(),
            may_be_downtime: false,
            newest,
            present: newest.quorum_time(network),
        }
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
        let may_still_come = self.present <= last_vote.min(self.last_first_vote());
        tally.counts().any(|count| {
            let unknown =
                if count.round != Round::FIRST || may_still_come { unknown | self.leapt } else { unknown };
            let [yes, no] = [Choice::Yes, Choice::No].map(|choice| tally.voters(count.round, choice));
            (yes | (unknown - no)).len() >= quorum.size()
        })
    }

    /// Whether a payment may have had its quorum in time by the votes of those that have `lost` its bundle. Another bank may have
    /// that bundle still.
    pub(crate) fn hangs_on_a_loss(&self, quorum: Quorum, tally: Option<&Tally>, lost: ValidatorSet) -> bool {
        let yeses = tally.iter().flat_map(|it| it.counts().map(|count| it.voters(count.round, Choice::Yes)));
        let is_enough = |yeses: ValidatorSet| (yeses | lost | self.short | self.leapt).len() >= quorum.size();
        !lost.is_empty() && yeses.chain([ValidatorSet::default()]).any(is_enough)
    }

    /// Whether the logs that have leapt could complete a quorum for a payment with these votes.
    pub(crate) fn hangs_on_a_leap(&self, quorum: Quorum, tally: &Tally) -> bool {
        let with_leapt = |round| tally.voters(round, Choice::Yes) | self.leapt;
        tally.counts().any(|count| with_leapt(count.round).len() >= quorum.size())
    }

    /// No payment that was made in time can truly get a yes of the first round after this.
    fn last_first_vote(&self) -> Timestamp {
        self.time + MAX_LIFETIME + MAX_ISSUED_AHEAD
    }

    /// Notes the logs that have leapt, which are those whose first date beyond `cut` is after [`Self::last_first_vote`]. If most
    /// logs are so, that is an outage, and none has.
    pub(crate) fn with_leaps(self, cut: &Cut, source: &dyn Source) -> Result<Self, Error> {
        let (mut leapt, mut may_be_downtime) = (ValidatorSet::default(), false);
        for &head in self.newest.heads.iter().flatten() {
            let (validator, end) = (head.header.validator, cut.end(head.header.validator));
            if self.newest.stretches(validator).any(|stretch| stretch.contains(&end)) {
                let next = source.records(validator, end).and_then(|mut records| records.next().transpose());
                let next = next.map_err(|fault| fault.at(validator, end))?;
                if let Some(date) =
                    next.map(|it| it.seal.header.timestamp).filter(|&it| it > self.last_first_vote())
                {
                    may_be_downtime |= date <= self.present + MAX_ISSUED_AHEAD;
                    leapt.insert(validator);
                }
            }
        }
        Ok(if 2 * leapt.len() <= cut.heads.len() { Self { leapt, may_be_downtime, ..self } } else { self })
    }

    /// `cut`, with all the rest of each log that has leapt. `None` if none has.
    pub(crate) fn past_leaps(&self, cut: &Cut) -> Option<Cut> {
        let mut wider = cut.clone();
        self.leapt.iter().for_each(|it| wider.heads[it.as_usize()] = self.newest.heads[it.as_usize()]);
        (wider != *cut).then(|| wider.with_gaps_of(self.newest).following(cut))
    }

    /// Whether a payment that [`Self::past_leaps`] confirms in this round was final before it.
    ///
    /// A later round has no deadline, so a leap counts there only while it cannot be downtime. After that, a payment that needs it
    /// stays open, since an earlier run may have taken it.
    pub(crate) fn counts_leaps_in(&self, round: Round) -> bool {
        round == Round::FIRST || !self.may_be_downtime
    }
}
