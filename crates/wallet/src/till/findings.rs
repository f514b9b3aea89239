//! What the archives have shown of an order, and what a till may conclude from that. No I/O and no clock.

use std::time::Duration;

use tallyline_poll::{Absent, Answer, Coverage, Need, Poll, Verdict as PollVerdict};
use tallyline_protocol::{Fit, GiveUpStep, PaymentId, PaymentRequest, Reference, Terms, Timestamp};

use super::VoteTimes;
use super::order::{Order, Returned};
use super::sale::{GivingUp, Lifetime, RequestState, Sight, Verdict};

/// What a till says has gone back may be this old. So it does not ask about a payment that is younger, and a sale takes no second
/// round trip.
pub(super) const FRESH: Duration = Duration::from_secs(2);

/// Whether a payment that was `confirmed_at` this time came after its caller `asked_at` that one, and has only just come. Nothing
/// of it had gone back at that moment of the call, so nobody need be asked. A clock that is out by more than [`FRESH`] says no.
pub fn is_news(confirmed_at: Timestamp, asked_at: Timestamp, now: Timestamp) -> bool {
    asked_at <= confirmed_at && confirmed_at < now + FRESH && now.since(confirmed_at) < FRESH
}

/// The archives' answers to one question.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// Verified right payments, pay-backs and marks, the earliest first.
    pub shown: Vec<(PaymentId, Terms, VoteTimes)>,
    /// Whether any archive has answered in full.
    pub is_heard: bool,
    /// Present if enough have.
    pub reach: Option<Reach>,
    /// The requests whose marks were searched for.
    pub searched: Vec<Reference>,
    /// Whether a majority has signed that the request has expired.
    pub has_expired: bool,
}

/// How far every archive of a majority has come. It is made only from a poll.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Reach {
    /// They have listed the payments and pay-backs from before this time.
    pub payments: Timestamp,
    /// The same for the marks.
    pub marks: Timestamp,
    /// If false, most archives have lost history that matters, and these are the answers of all.
    pub is_whole: bool,
    /// Whether each has learned from the validators that it lacks no pay-back from before the question. That rests on no clock.
    pub is_fresh: bool,
}

impl Reach {
    /// What a till needs of the archives for a question about what was issued from `since` on. Only the pay-backs need freshness.
    pub fn need(since: Timestamp) -> Need {
        Need::since(since).preferably_fresh()
    }

    /// From a poll for one list that has pay-backs and marks alike, and needed it whole.
    pub(super) fn of_one_list(majority: &Absent) -> Self {
        let Coverage { complete_until, is_fresh, .. } = majority.coverage();
        Self { payments: complete_until, marks: complete_until, is_whole: true, is_fresh }
    }

    /// From each listed archive's answer, if it gave one: what its lists cover, and how far it has listed the marks.
    pub fn judge(need: Need, answers: &[Option<(Coverage, Timestamp)>]) -> Option<Self> {
        let reach = |part: fn((Coverage, Timestamp)) -> Coverage| match Poll::judge(
            need,
            answers.iter().map(|it| it.map(part).map(<Answer>::Nothing).ok_or(())),
        ) {
            PollVerdict::Absent(absent) => Some(absent.coverage()),
            PollVerdict::Unknown(unknown) => unknown.of_all,
        };
        let (payments, marks) =
            (reach(|it| it.0)?, reach(|(it, marks)| Coverage { complete_until: marks, ..it })?);
        Some(Self {
            payments: payments.complete_until,
            marks: marks.complete_until,
            is_whole: payments.is_whole_for(need),
            is_fresh: payments.is_fresh,
        })
    }
}

/// What an order comes to, once it has taken in some [`Findings`].
#[derive(Clone, Debug)]
pub struct Learned {
    /// Of the request that was asked about.
    pub verdict: Verdict,
    /// How well its pay-backs are known.
    pub sight: Sight,
    /// The order has every payment from before this time, which is within the request's life.
    pub listed_to: Option<Timestamp>,
}

impl Learned {
    /// Whether the till may take the next step in giving the request up, if its last had a receipt at this time.
    pub fn allows_giving_up(&self, since: Timestamp) -> bool {
        let Verdict { state, sale, is_claimed, .. } = self.verdict;
        [state, sale] == [RequestState::Open; 2] && !is_claimed && self.listed_to > Some(since)
    }
}

impl Findings {
    fn listed_to(&self) -> Option<Timestamp> {
        self.reach.filter(|it| it.is_whole).map(|it| it.payments)
    }

    /// How well they show the pay-backs. How far the lists reach plays no part, since that goes by the validators' clocks.
    pub fn sight(&self) -> Sight {
        match self.reach {
            Some(Reach { is_whole: true, is_fresh: true, .. }) => Sight::Whole,
            _ if self.is_heard => Sight::Partial,
            _ => Sight::Disk,
        }
    }

    /// Adds them to the order of `request`, in this `run` of the till.
    pub fn teach(&self, order: &mut Order, request: &PaymentRequest, run: u128, fit: impl Fn(&Terms) -> Fit) {
        for (id, terms, votes) in self.shown.iter().filter(|(_, terms, _)| !terms.is_self_payment()) {
            match Returned::of(*id, terms) {
                Some(returned) => order.handle_return(returned),
                None => order.handle_payment(*id, terms, fit(terms), *votes, run),
            }
        }
        self.teach_marks(order, run);
        if self.reach.is_some() {
            order.handle_history(&Vec::from_iter(self.shown.iter().map(|&(id, terms, _)| (id, terms))));
        }
        let PaymentRequest { reference, expires_at, .. } = request;
        let may_be_given_up =
            order.in_doubt(run).contains(reference) && self.may_be_decided(reference, *expires_at);
        if self.has_expired && !may_be_given_up {
            order.handle_expired(request);
        }
    }

    /// Adds only what they show of giving up.
    pub(super) fn teach_marks(&self, order: &mut Order, run: u128) {
        for reference in &self.searched {
            if !self.deadlines(GiveUpStep::Decision, reference).is_empty() {
                order.handle_given_up(reference);
            }
        }
        let paid_at = order.paid_at();
        order.rule_out(run, |reference| self.may_be_decided(reference, paid_at));
    }

    /// What the order comes to, once it has been [taught](Self::teach).
    pub fn conclude(&self, order: &Order, request: &PaymentRequest) -> Learned {
        let lifetime = match self.reach.filter(|it| it.payments > request.expires_at) {
            Some(Reach { is_whole: true, .. }) => Lifetime::Listed,
            Some(_) => Lifetime::Lost,
            None => Lifetime::Unseen,
        };
        let sight = self.sight();
        // Past its expiry, a request is left to expire, since another till may have called it so.
        let listed_to = self.listed_to().filter(|_| lifetime == Lifetime::Unseen);
        Learned { verdict: order.verdict(request, lifetime, sight), sight, listed_to }
    }

    /// Whether a request that was paid or expired at `time` may yet turn out to be given up.
    fn may_be_decided(&self, reference: &Reference, time: Timestamp) -> bool {
        let notices = self.deadlines(GiveUpStep::Notice, reference);
        let reach = self.reach.filter(|_| self.searched.contains(reference));
        !reach.is_some_and(|it| GivingUp::is_ruled_out(time, &notices, it.marks))
    }

    fn deadlines(&self, step: GiveUpStep, request: &Reference) -> Vec<Timestamp> {
        let mark = step.mark(request);
        let marks =
            self.shown.iter().filter(|(_, terms, _)| terms.is_self_payment() && terms.reference == mark);
        marks.map(|(_, terms, _)| terms.deadline).collect()
    }
}
