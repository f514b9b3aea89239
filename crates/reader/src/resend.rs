//! Sending pending payments again.
//!
//! A gateway may die in mid-broadcast, and a payer's receipt may rest on votes that liars hide from everyone else. Only
//! new honest votes can then get the payee paid. So a payment that stays pending goes, at the times that a [`Backoff`]
//! gives, to the validators that have not voted for or against it.
//!
//! A [`Resender`] sends one small bundle at a time, a few times a second, and [`crate::Follower::submit`] gives a
//! validator none until it has answered the last. What it adds to an overload therefore does not grow with the overload.
//!
//! Times are on the caller's own clock. Validators' timestamps will not do: one fast clock would make every payment
//! look overdue at once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Bundle, Network, Payment, Timestamp, ValidatorIndex, ValidatorSet};

use crate::timing::{CONFIRMATION_DEADLINE, MAX_ROUND_TRIP};

/// The longest wait, as a multiple of the first. A validator that comes back is sent what is pending within it.
const MAX_BACKOFF: u32 = 8;
/// For each round trip, so that a validator that keeps up gets every bundle. One that alone stamps them all stays within what readers fetch for one validator.
const BUNDLE_PAYMENTS: usize = 256;
/// A minute's worth. A payment that finds no room is offered again when it is next due.
const MAX_QUEUED: usize = 1 << 16;
/// The same for the doubtful payments that one validator vouches for.
const MAX_DOUBTFUL: usize = 4096;
/// For each bundle. After an outage nearly all of the queue has been decided meanwhile.
const MAX_LOOKUPS: usize = MAX_QUEUED / 8;

/// When a pending payment is due to be sent again: after a second, and then at twice its age, up to every eight seconds.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    since: Timestamp,
    due: Timestamp,
}

/// A bundle, and the validators that are to get it.
pub type Resend = (Arc<Bundle>, ValidatorSet);

/// The payments that are due to be sent again. The doubtful come last, and their voters take turns.
#[derive(Debug)]
pub struct Resender<K> {
    queue: VecDeque<K>,
    /// No queue is empty. A payment that has since gone to `queue` may still be here.
    doubtful: BTreeMap<ValidatorIndex, VecDeque<K>>,
    served_last: Option<ValidatorIndex>,
    /// The validators that each queued payment is for, and whether it is in `queue`.
    recipients: BTreeMap<K, (ValidatorSet, bool)>,
    send_at: Timestamp,
    ready: VecDeque<Resend>,
}

impl Backoff {
    /// For a payment that is first seen `now`.
    pub fn new(now: Timestamp) -> Self {
        Self { since: now, due: now + CONFIRMATION_DEADLINE }
    }

    /// How long ago it was first seen.
    pub fn age(&self, now: Timestamp) -> Duration {
        now.since(self.since)
    }

    /// When it is next to be sent.
    pub fn due(&self) -> Timestamp {
        self.due
    }

    /// It has been given to a `Resender`.
    pub fn handle_sent(&mut self, now: Timestamp) {
        self.due = now + self.age(now).min(MAX_BACKOFF * CONFIRMATION_DEADLINE);
    }
}

impl<K> Default for Resender<K> {
    fn default() -> Self {
        let (queue, recipients, send_at, ready) = Default::default();
        let (doubtful, served_last) = Default::default();
        Self { queue, doubtful, served_last, recipients, send_at, ready }
    }
}

impl<K: Copy + Ord> Resender<K> {
    /// Queues a payment that is due, if there is room. One that is in the queue already keeps its place.
    pub fn add(&mut self, key: K, to: ValidatorSet) {
        if !to.is_empty()
            && self.queue.len() < MAX_QUEUED
            && !matches!(self.recipients.insert(key, (to, true)), Some((_, true)))
        {
            self.queue.push_back(key);
        }
    }

    /// [`Self::add`] for a payment whose `voters` may all be liars, who can make any number of those. It takes the turn of
    /// the one that has fewest waiting.
    pub fn add_doubtful(&mut self, key: K, to: ValidatorSet, voters: ValidatorSet) {
        let voter = self.voter_with_room(voters);
        if let Some(voter) = voter.filter(|_| !to.is_empty() && !self.recipients.contains_key(&key)) {
            self.recipients.insert(key, (to, false));
            self.doubtful.entry(voter).or_default().push_back(key);
        }
    }

    fn voter_with_room(&self, voters: ValidatorSet) -> Option<ValidatorIndex> {
        let waiting = |voter: &ValidatorIndex| self.doubtful.get(voter).map_or(0, VecDeque::len);
        voters.iter().min_by_key(waiting).filter(|voter| waiting(voter) < MAX_DOUBTFUL)
    }

    /// Makes the next bundle, if its time has come. `pending` gives a payment, unless there is no more use in sending it.
    pub fn handle_timeout(
        &mut self,
        network: &Network,
        pending: impl Fn(K) -> Option<Payment>,
        now: Timestamp,
    ) {
        if now < self.send_at || (self.queue.is_empty() && self.doubtful.is_empty()) {
            return;
        }
        self.send_at = now + MAX_ROUND_TRIP;
        // In one order, so that readers that agree send the same bundle, and a payer's payments open few holes.
        let (mut payments, mut to) = (BTreeMap::new(), ValidatorSet::default());
        for _ in 0..MAX_LOOKUPS {
            let Some(key) = (payments.len() < BUNDLE_PAYMENTS).then(|| self.pop()).flatten() else { break };
            let Some((recipients, _)) = self.recipients.remove(&key) else { continue };
            if let Some(payment) = pending(key) {
                payments.insert((payment.terms.offset, payment.id(network)), payment);
                to |= recipients;
            }
        }
        if !payments.is_empty() {
            let bundle = Arc::new(Bundle::new(network, payments.into_values().collect()));
            self.ready.push_back((bundle, to));
        }
    }

    /// The next bundle to submit.
    pub fn poll(&mut self) -> Option<Resend> {
        self.ready.pop_front()
    }

    fn pop(&mut self) -> Option<K> {
        self.queue.pop_front().or_else(|| {
            let after = self.served_last.map_or(Bound::Unbounded, Bound::Excluded);
            let (&voter, _) = self.doubtful.range((after, Bound::Unbounded)).chain(&self.doubtful).next()?;
            let mut queue = self.doubtful.remove(&voter)?;
            let key = queue.pop_front();
            self.doubtful.extend((!queue.is_empty()).then_some((voter, queue)));
            self.served_last = Some(voter);
            key
        })
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::*;

    /// A payment's key is its offset, and those below the number given are decided.
    fn line(sample: &Sample, decided: u64) -> impl Fn(u64) -> Option<Payment> {
        move |offset| (offset >= decided).then(|| sample.payment(0, 1, offset, 1))
    }

    /// The offsets that are sent in two seconds, during which a million payments are offered twice.
    fn sent(decided: u64) -> Vec<u64> {
        let (sample, mut resender, mut sent) = (Sample::new(1, 6), Resender::default(), Vec::new());
        let all = ValidatorSet::all(sample.network.quorum());
        (0..2_000_000).for_each(|offer| resender.add(offer / 2, all));
        for now in (0..2000).map(|ms| Sample::EPOCH + Duration::from_millis(ms)) {
            resender.handle_timeout(&sample.network, line(&sample, decided), now);
            while let Some((bundle, _)) = resender.poll() {
                sent.extend(bundle.payments().iter().map(|payment| payment.terms.offset.0));
            }
        }
        sent
    }

    #[test]
    fn however_many_are_pending_about_a_thousand_a_second_are_sent_and_each_once() {
        assert_eq!(sent(0), Vec::from_iter(0..2048));
    }

    #[test]
    fn payments_that_were_decided_in_the_queue_hold_up_the_rest_for_two_seconds_at_most() {
        assert_eq!(sent(65_500), Vec::from_iter(65_500..65_536));
    }

    #[test]
    fn a_liars_payments_hold_up_neither_a_well_voted_one_nor_another_validators() {
        let (sample, mut resender) = (Sample::new(1, 6), Resender::default());
        let (all, only) = (ValidatorSet::all(sample.network.quorum()), |voter| {
            [ValidatorIndex(voter)].into_iter().collect()
        });
        (2..100_000).for_each(|offset| resender.add_doubtful(offset, all, only(0)));
        resender.add_doubtful(0, all, only(0) | only(1));
        resender.add(4000, all);
        resender.handle_timeout(&sample.network, line(&sample, 0), Sample::EPOCH);
        let offsets: Vec<_> =
            resender.poll().unwrap().0.payments().iter().map(|it| it.terms.offset.0).collect();
        assert!(offsets.contains(&0) && offsets.contains(&4000));
    }

    #[test]
    fn the_wait_doubles_from_one_second_to_eight() {
        let mut backoff = Backoff::new(Sample::EPOCH);
        let ages = std::iter::repeat_with(|| {
            let due = backoff.due();
            backoff.handle_sent(due);
            backoff.age(due).as_secs()
        });
        assert!(ages.take(7).eq([1, 2, 4, 8, 16, 24, 32]));
    }
}
