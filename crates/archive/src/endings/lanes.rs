//! Pacing what an archive sends to validators. Each kind of work has a lane of its own, so that none holds up another.
//!
//! Payments that may only be slow are gathered into a few bundles a second, at a fixed rate. What archives add to an overload
//! therefore does not grow with the overload. Payments that nobody else can end go by the bundle, as fast as they are answered.
//!
//! Liars can fill the two lanes that take payments with few votes. So in those, each validator also has a small share of its own,
//! for the payments that it has voted for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{
    Account, Bundle, BundleRoot, MAX_BUNDLE_PAYMENTS, Network, Offset, Payment, PaymentId, ValidatorIndex,
    ValidatorSet,
};

use super::Transmit;
use crate::turns::{QueueOwner, Sponsors, Turns};

/// A lane that has gathered this many payments takes no other case.
const GATHERED_PAYMENTS: usize = 256;
/// The least time between two gathered bundles of a lane: a round trip between any two healthy nodes.
const GATHERING: Duration = Duration::from_millis(250);
/// How many payments may be unanswered in a lane that does not gather.
const WINDOW_PAYMENTS: usize = 4096;
/// Checking a proposal's support costs a validator about as much as this many payments.
const MESSAGE_PAYMENTS: usize = 32;
/// A message that is not answered by then is taken to be lost.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Validators log only so many noes for an archive. Doubtful payments may use half of that: 250 a second, and 500,000 at once.
const DOUBTFUL_PACE: Duration = Duration::from_millis(4);
const DOUBTFUL_BURST: u32 = 500_000;
/// The pace of a validator's own share. All the liars' shares together add half to the doubtful payments.
const SHARE_PACE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    /// Payments whose vote is split, before their deadlines.
    Disputes,
    /// The same, of accounts that have very many. One payer can make any number.
    Floods,
    /// Payments that are past their deadlines. An outage can leave millions.
    Overdue,
    /// The same, but so few have voted on them that all of those may be liars.
    Doubtful,
    /// Payments that some validators may never have been sent.
    Reminders,
    /// The same, but their payees are paid already.
    Confirmed,
    /// Payments with no yes, whose senders want a proof. Anyone with an account can make any number.
    Lookups,
}

#[derive(Debug)]
pub(super) struct Lanes<K> {
    lanes: [Queue<K>; Lane::ALL.len()],
    flights: BTreeMap<BundleRoot, Flight>,
    timeouts: VecDeque<(Duration, BundleRoot)>,
    ready: VecDeque<Transmit>,
    /// How far the doubtful payments are ahead of their pace, and as of when.
    doubtful_debt: (Duration, Duration),
}

#[derive(Debug)]
struct Queue<K> {
    /// The cases that found no room.
    waiting: Turns<K>,
    /// When each share is whole again.
    shares: BTreeMap<QueueOwner, Duration>,
    /// By offset, since a validator that has voted for a payment says no to a lower one of another run.
    gathered: BTreeMap<(Offset, PaymentId), Payment>,
    gathered_for: ValidatorSet,
    send_at: Duration,
    unanswered: usize,
}

/// A bundle that has been sent lately.
#[derive(Debug)]
struct Flight {
    ids: Vec<PaymentId>,
    lane: Lane,
    /// What it takes of its lane's window, until most of its recipients have answered.
    weight: usize,
    recipients: usize,
    awaited: ValidatorSet,
    lost_at: Duration,
}

impl Lane {
    pub const ALL: [Self; 7] = [
        Self::Disputes,
        Self::Reminders,
        Self::Overdue,
        Self::Floods,
        Self::Doubtful,
        Self::Confirmed,
        Self::Lookups,
    ];

    /// The time that each payment takes up, if the lane gathers them.
    pub fn pace(self) -> Option<Duration> {
        match self {
            Self::Disputes | Self::Floods | Self::Overdue | Self::Doubtful => None,
            Self::Reminders | Self::Confirmed => Some(Duration::from_millis(1)),
            Self::Lookups => Some(Duration::from_millis(10)),
        }
    }

    /// How many payments a validator's share holds.
    fn share(self) -> u32 {
        match self {
            Self::Doubtful => MAX_BUNDLE_PAYMENTS as u32,
            Self::Reminders => 16,
            Self::Disputes | Self::Floods | Self::Overdue | Self::Confirmed | Self::Lookups => 0,
        }
    }

    /// Whether a share has room, given when each is whole again.
    fn has_share(self, shares: &BTreeMap<QueueOwner, Duration>, sponsor: QueueOwner, now: Duration) -> bool {
        let spent = shares.get(&sponsor).map_or(Duration::ZERO, |whole_at| whole_at.saturating_sub(now));
        spent + SHARE_PACE <= SHARE_PACE * self.share()
    }
}

impl<K: Copy + Ord> Lanes<K> {
    pub fn new() -> Self {
        let queue = |_| {
            let (waiting, shares, gathered, gathered_for, send_at, unanswered) = Default::default();
            Queue { waiting, shares, gathered, gathered_for, send_at, unanswered }
        };
        let (flights, timeouts, ready, doubtful_debt) = Default::default();
        Self { lanes: Lane::ALL.map(queue), flights, timeouts, ready, doubtful_debt }
    }

    pub fn has_room(&self, lane: Lane) -> bool {
        let queue = &self.lanes[lane as usize];
        queue.gathered.len() < GATHERED_PAYMENTS
            && queue.unanswered < WINDOW_PAYMENTS
            && !self.is_out_of_pace(lane)
    }

    /// Whether the lane has sent all that it may at once.
    pub fn is_out_of_pace(&self, lane: Lane) -> bool {
        lane == Lane::Doubtful && self.doubtful_debt.0 >= DOUBTFUL_PACE * DOUBTFUL_BURST
    }

    /// Whether a lane has room, and `payer` has taken under a quarter of it.
    pub fn has_room_for(&self, lane: Lane, payer: &Account) -> bool {
        let own = self.lanes[lane as usize].gathered.values().filter(|it| it.terms.payer == *payer);
        self.has_room(lane) && own.count() < GATHERED_PAYMENTS / 4
    }

    /// Finds room for one payment, in the lane or in a share of its sponsors', or else has its case wait.
    pub fn admit(&mut self, lane: Lane, case: K, sponsors: Sponsors, now: Duration) -> bool {
        let has_room = self.has_room(lane);
        let Queue { shares, gathered, .. } = &mut self.lanes[lane as usize];
        let sponsor = sponsors.queues().find(|&sponsor| lane.has_share(shares, sponsor, now));
        if let Some(sponsor) = sponsor.filter(|_| gathered.len() < MAX_BUNDLE_PAYMENTS) {
            let whole_at = shares.entry(sponsor).or_default();
            *whole_at = now.max(*whole_at) + SHARE_PACE;
            return true;
        }
        if !has_room {
            self.wait(lane, case, sponsors);
        }
        has_room
    }

    pub fn wait(&mut self, lane: Lane, case: K, sponsors: Sponsors) {
        self.lanes[lane as usize].waiting.push(case, sponsors);
    }

    /// A case whose lane is one of these, and now has room for it.
    pub fn poll_waiting(&mut self, lanes: &[Lane], now: Duration) -> Option<K> {
        self.time_out(now);
        lanes.iter().find_map(|&lane| {
            let has_room = self.has_room(lane);
            let Queue { waiting, shares, gathered, .. } = &mut self.lanes[lane as usize];
            waiting.pop(|sponsor| {
                has_room || (gathered.len() < MAX_BUNDLE_PAYMENTS && lane.has_share(shares, sponsor, now))
            })
        })
    }

    pub fn gather(&mut self, lane: Lane, id: PaymentId, payment: Payment, to: ValidatorSet) {
        let queue = &mut self.lanes[lane as usize];
        queue.gathered.insert((payment.terms.offset, id), payment);
        queue.gathered_for |= to;
    }

    pub fn submit(&mut self, lane: Lane, bundle: &Bundle, to: ValidatorSet, now: Duration) {
        let message = ToValidator::Submit(bundle.root(), bundle.body().clone());
        self.send(lane, bundle, Transmit { to, message }, now);
    }

    /// Sends a message about `bundle`.
    pub fn send(&mut self, lane: Lane, bundle: &Bundle, transmit: Transmit, now: Duration) {
        let (ids, awaited, lost_at) = (bundle.ids().to_vec(), transmit.to, now + ANSWER_TIMEOUT);
        let weight = if lane.pace().is_some() { 0 } else { ids.len() + MESSAGE_PAYMENTS };
        if lane == Lane::Doubtful {
            self.doubtful_debt.0 += DOUBTFUL_PACE * ids.len() as u32;
        }
        self.forget(&bundle.root());
        self.flights
            .insert(bundle.root(), Flight { ids, lane, weight, recipients: awaited.len(), awaited, lost_at });
        self.lanes[lane as usize].unanswered += weight;
        self.timeouts.push_back((lost_at, bundle.root()));
        self.ready.push_back(transmit);
    }

    /// Returns the bundle's payments, if this answer was awaited.
    pub fn handle_answer(&mut self, validator: ValidatorIndex, bundle: &BundleRoot) -> Option<&[PaymentId]> {
        let flight = self.flights.get_mut(bundle).filter(|flight| flight.awaited.contains(validator))?;
        flight.awaited = flight.awaited - ValidatorSet::from_iter([validator]);
        if 2 * flight.awaited.len() < flight.recipients {
            self.lanes[flight.lane as usize].unanswered -= std::mem::take(&mut flight.weight);
        }
        Some(&flight.ids)
    }

    pub fn poll_transmit(&mut self, network: &Network, now: Duration) -> Option<Transmit> {
        self.time_out(now);
        for lane in Lane::ALL {
            let queue = &mut self.lanes[lane as usize];
            if let Some(pace) = lane.pace().filter(|_| queue.send_at <= now && !queue.gathered.is_empty()) {
                let payments: Vec<_> = std::mem::take(&mut queue.gathered).into_values().collect();
                let to = std::mem::take(&mut queue.gathered_for);
                queue.send_at = now + GATHERING.max(pace * payments.len() as u32);
                for payments in payments.chunks(MAX_BUNDLE_PAYMENTS) {
                    self.submit(lane, &Bundle::new(network, payments.to_vec()), to, now);
                }
            }
        }
        self.ready.pop_front()
    }

    fn time_out(&mut self, now: Duration) {
        let (debt, as_of) = self.doubtful_debt;
        self.doubtful_debt = (debt.saturating_sub(now.saturating_sub(as_of)), now.max(as_of));
        while let Some((_, root)) = self.timeouts.pop_front_if(|&mut (lost_at, _)| lost_at <= now) {
            if self.flights.get(&root).is_some_and(|flight| flight.lost_at <= now) {
                self.forget(&root);
            }
        }
    }

    fn forget(&mut self, root: &BundleRoot) {
        if let Some(flight) = self.flights.remove(root) {
            self.lanes[flight.lane as usize].unanswered -= flight.weight;
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn doubtful_payments_go_at_once_up_to_a_bound_and_then_at_a_fixed_pace() {
        let (sample, mut lanes) = (Sample::new(1, 6), Lanes::<()>::new());
        let bundle =
            Bundle::new(&sample.network, Vec::from_iter((0..250).map(|at| sample.run_payment(0, 1, at, 1))));
        // Each copy takes the place of the last in the window.
        let mut sent_at = |second| {
            let (now, mut sent) = (Duration::from_secs(second), 0);
            lanes.time_out(now);
            while lanes.has_room(Lane::Doubtful) && sent <= DOUBTFUL_BURST {
                lanes.submit(Lane::Doubtful, &bundle, ValidatorSet::default(), now);
                sent += 250;
            }
            assert!(lanes.has_room(Lane::Overdue));
            sent
        };
        assert_eq!([0, 1, 11, 100_000].map(&mut sent_at), [500_000, 250, 2500, 500_000]);
    }

    #[test]
    fn liars_who_fill_the_doubtful_lane_leave_each_validator_room_for_a_whole_bundle() {
        let (quorum, mut lanes) = (Sample::new(1, 11).network.quorum(), Lanes::new());
        lanes.doubtful_debt.0 = 2 * DOUBTFUL_PACE * DOUBTFUL_BURST;
        let mut admitted = |case, voters: &[u16]| {
            let sponsors = Sponsors::among(quorum, voters.iter().map(|&it| ValidatorIndex(it)).collect());
            (0..5000).filter(|_| lanes.admit(Lane::Doubtful, case, sponsors, Duration::ZERO)).count()
        };
        assert_eq!([admitted('a', &[9, 10]), admitted('b', &[9]), admitted('c', &[0, 9])], [2048, 0, 1024]);
        assert_eq!(lanes.poll_waiting(&Lane::ALL, Duration::ZERO), None);
        assert_eq!(lanes.poll_waiting(&Lane::ALL, SHARE_PACE), Some('c'));
    }
}
