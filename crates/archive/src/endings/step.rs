//! What the validators are to be asked next about one open payment.
//!
//! A round is *full* once a quorum has voted in it, which always leaves support for a yes or a no. A payment goes to the round
//! after its highest full one, and stays there until that is full too. So no outage makes rounds run away, and an archive that
//! takes over from another goes on where that one stopped.

use std::time::Duration;

use tallyline_protocol::{Choice, Kind, PROMISED, PROPOSE_AFTER, Quorum, Round, Timestamp, ValidatorSet};

use super::lanes::Lane;
use super::{Open, Rival};
use crate::turns::Sponsors;

/// How the validators' logs stand.
#[derive(Clone, Copy, Debug)]
pub(super) struct Logs {
    /// Those that are arriving, and up to date.
    pub live: ValidatorSet,
    /// A quorum of them has passed this. Deadlines and turns go by it, so the archive's own clock plays no part.
    pub time: Timestamp,
}

/// A request for votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Step {
    pub round: Round,
    pub lane: Lane,
}

impl Open {
    /// Those that have voted for or against it in `round`.
    pub fn voted(&self, round: Round) -> ValidatorSet {
        self.tally.voters(round, Choice::Yes) | self.tally.voters(round, Choice::No)
    }

    /// Those that have voted on this very payment in round 0. A yes for a rival does not show that they have seen it.
    fn seen_by(&self) -> ValidatorSet {
        let for_rivals =
            self.known_rivals().iter().map(|rival| rival.tally.voters(Round::FIRST, Choice::Yes));
        let noes = for_rivals.fold(self.tally.voters(Round::FIRST, Choice::No), |noes, yeses| noes - yeses);
        noes | self.tally.voters(Round::FIRST, Choice::Yes)
    }

    pub(super) fn sponsors(&self, quorum: Quorum) -> Sponsors {
        Sponsors::among(quorum, self.seen_by())
    }

    pub(super) fn known_rivals(&self) -> &[Rival] {
        self.rivals.as_deref().unwrap_or_default()
    }
}

impl Step {
    /// The next step, and how long the payment must have been open before it. The `refusers` will not vote in round 0 until
    /// the payer has closed some holes, which one who holds a receipt has no reason to do.
    pub fn next(quorum: Quorum, logs: Logs, open: &Open, refusers: ValidatorSet) -> (Self, Duration) {
        let is_overdue = logs.time > open.payment.terms.deadline;
        let is_urgent = is_overdue
            || !open.known_rivals().is_empty()
            || open.tally.voters(Round::FIRST, Choice::No).len() > quorum.byzantine();
        let lane = if is_overdue { Lane::Overdue } else { Lane::Disputes };
        if let Some(full) = highest_full_round(quorum, open, refusers) {
            let hoped_for = open.tally.voters(full, Choice::Yes) | (logs.live - open.voted(full));
            let may_end_unaided = !is_urgent && hoped_for.len() >= quorum.size();
            return (
                Self { round: full.next(), lane },
                if may_end_unaided { PROMISED } else { PROPOSE_AFTER },
            );
        }
        // Liars can stamp any number of payments that are overdue or have rivals, so those take no room from the others.
        let is_vouched_for = open.seen_by().len() > quorum.byzantine();
        let is_disputed = is_urgent && open.voted(Round::FIRST).len() > quorum.byzantine();
        let (lane, patience) = match (open.is_confirmed, is_vouched_for) {
            (true, _) => (Lane::Confirmed, PROMISED),
            (false, true) if is_urgent => (lane, PROPOSE_AFTER),
            (false, false) if is_overdue => (Lane::Doubtful, PROPOSE_AFTER),
            (false, false) if is_disputed => (Lane::Reminders, PROPOSE_AFTER),
            // Its search may show that the others have voted for a rival, and so need no reminder. It is considered again then.
            (false, true) if open.rivals.is_none() => (Lane::Reminders, 4 * PROMISED),
            (false, _) => (Lane::Reminders, PROMISED),
        };
        (Self { round: Round::FIRST, lane }, patience)
    }
}

fn highest_full_round(quorum: Quorum, open: &Open, refusers: ValidatorSet) -> Option<Round> {
    if open.payment.terms.kind() != Kind::Transfer || open.rivals.is_none() {
        return None;
    }
    let supported = open.tally.counts().filter(|count| count.yes.max(count.no) >= quorum.support());
    supported.map(|count| count.round).rfind(|&round| {
        let heard = if round == Round::FIRST { open.voted(round) | refusers } else { open.voted(round) };
        heard.len() >= quorum.size()
    })
}
