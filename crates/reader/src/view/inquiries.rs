//! The payments that may be final although the reader lacks a quorum, and whose receipts it asks archives for.
//!
//! Logs cannot show a vote that a liar gave only to the payer, or on the other side of a fork. And a reader that had to
//! forget an undecided payment has lost its votes. Only the id is kept here, so this outlasts the reader's memory.
//!
//! Cheats can make payments that stay undecided for ever. No question is dropped for that: those that find no room wait their
//! turn in the [`Past`].

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use tallyline_poll::is_majority;
use tallyline_protocol::wire::MAX_RECEIPT_REQUESTS;
use tallyline_protocol::{Body, Bundle, Network, PaymentId, Sight, Timestamp};

use super::offered::Offered;
use super::past::{Past, Priority, Question, Queue};
use crate::follow::Respondent;
use crate::timing::{CONFIRMATION_DEADLINE, REQUEST_TIMEOUT, TICK};

/// The wait before a question doubles with each answer that brings nothing, up to about a minute.
const LEVELS: usize = 7;
/// From this level on, a payment that is denied makes room for one that waits in the [`Past`].
const YIELDING_LEVEL: usize = 3;
/// A payment takes about 100 bytes, so those of each priority get a twentieth of the reader's memory.
const MEMORY_PER_ID: usize = 2048;

#[derive(Debug, Default)]
pub(super) struct Inquiries {
    /// Those that are listed.
    pub(super) archives: BTreeSet<usize>,
    /// For each priority.
    most_ids: usize,
    open: HashMap<PaymentId, Priority>,
    /// By priority, then by how often they were denied, soonest first. These may still list payments that have been decided,
    /// or have gained priority.
    levels: [[VecDeque<(Timestamp, PaymentId)>; LEVELS]; 2],
    /// What the unanswered question asks for, by level.
    asked: Vec<(Priority, usize, PaymentId)>,
    /// What it also asks for, and forgets once the archives that have not denied it are no majority. No minority can bring that about.
    once: BTreeSet<PaymentId>,
    /// The archives that have, and how far each must have caught up.
    deniers: BTreeSet<usize>,
    denied_up_to: Timestamp,
    ask_at: Timestamp,
    denials: usize,
}

impl Inquiries {
    pub(super) fn new(archives: usize, memory_bytes: usize) -> Self {
        let most_ids = (memory_bytes / MEMORY_PER_ID).max(4 * MAX_RECEIPT_REQUESTS);
        Self { archives: (0..archives).collect(), most_ids, ..Self::default() }
    }

    /// Returns false if there is no room. The payment must then be offered again, or be given to the [`Past`].
    #[must_use]
    pub(super) fn add(&mut self, id: PaymentId, priority: Priority, now: Timestamp) -> bool {
        if self.archives.is_empty() || self.open.get(&id).is_some_and(|&known| known <= priority) {
            return true;
        }
        let has_room = self.queued(priority) < self.most_ids;
        if has_room {
            self.open.insert(id, priority);
            self.levels[priority as usize][0].push_back((now + CONFIRMATION_DEADLINE, id));
        }
        has_room
    }

    /// [`Self::add`] for a payment that will not be offered again.
    pub(super) fn keep(&mut self, id: PaymentId, priority: Priority, past: &mut Past, now: Timestamp) {
        if !self.add(id, priority, now) {
            put_off(id, priority, past);
        }
    }

    fn queued(&self, priority: Priority) -> usize {
        self.levels[priority as usize].iter().map(VecDeque::len).sum()
    }

    pub(super) fn handle_decided(&mut self, id: &PaymentId) {
        self.open.remove(id);
        self.once.remove(id);
    }

    /// If a question is due and the last of these have been answered, adds to it what `next` gives, which is told how many fit.
    /// Only an archive that has caught up to `time` can deny those.
    pub(super) fn add_once(
        &mut self,
        time: Timestamp,
        next: impl FnOnce(usize) -> Vec<PaymentId>,
        now: Timestamp,
    ) {
        if now >= self.ask_at && self.once.is_empty() {
            self.drop_decided();
            self.once.extend(next((MAX_RECEIPT_REQUESTS - self.asked.len()).min(MAX_RECEIPT_REQUESTS / 2)));
            if !self.once.is_empty() {
                (self.denials, self.denied_up_to) = (0, time);
                self.deniers.clear();
            }
        }
    }

    fn drop_decided(&mut self) {
        self.asked.retain(|(priority, _, id)| self.open.get(id) == Some(priority));
    }

    /// The receipts of an answer that are wanted and hold, up to the first that does not, and the bundles that they name.
    pub(super) fn check_answer<'a, R: Offered>(
        &self,
        (network, sight): (&Network, Sight),
        receipts: &'a [R],
        bodies: Vec<Body>,
    ) -> (Vec<(&'a R, PaymentId)>, Vec<Bundle>) {
        let wanted = receipts
            .iter()
            .map(|it| (it, it.id(network)))
            .filter(|(_, id)| self.open.contains_key(id) || self.once.contains(id));
        let receipts: Vec<_> = wanted.take_while(|(receipt, _)| receipt.holds(network)).collect();
        let roots = receipts
            .iter()
            .flat_map(|(receipt, id)| receipt.parts().iter().map(|part| part.place.bundle(id)));
        let roots: Vec<_> = roots.flatten().collect();
        let bundles =
            bodies.into_iter().take(roots.len()).filter_map(|body| sight.decode(network, body).ok());
        (receipts, bundles.filter(|bundle| roots.contains(&bundle.root())).collect())
    }

    /// The next question. New payments go first, so that old ones which nobody can prove do not hold them up.
    pub(super) fn poll(&mut self, past: &mut Past, now: Timestamp) -> Option<Vec<PaymentId>> {
        if now < self.ask_at {
            return None;
        }
        self.drop_decided();
        let most = MAX_RECEIPT_REQUESTS - self.once.len();
        for priority in [Priority::Vouched, Priority::Doubtful] {
            for (level, queue) in self.levels[priority as usize].iter_mut().enumerate() {
                while self.asked.len() < most
                    && let Some((_, id)) = queue.pop_front_if(|(due, _)| *due <= now)
                {
                    self.asked
                        .extend((self.open.get(&id) == Some(&priority)).then_some((priority, level, id)));
                }
            }
            // These have waited already, so they go as fast as archives answer. Half of the room is left for new payments.
            if self.queued(priority) + MAX_RECEIPT_REQUESTS <= self.most_ids / 2 {
                for Question { id, .. } in
                    past.pop_questions(Queue::Receipts(priority), most - self.asked.len())
                {
                    if self.open.get(&id).is_none_or(|&known| known > priority) {
                        self.open.insert(id, priority);
                        self.asked.push((priority, 0, id));
                    }
                }
            }
        }
        (!self.asked.is_empty() || !self.once.is_empty()).then(|| {
            self.ask_at = now + REQUEST_TIMEOUT;
            self.asked
                .iter()
                .map(|&(.., id)| id)
                .filter(|id| !self.once.contains(id))
                .chain(self.once.iter().copied())
                .collect()
        })
    }

    /// An answer that proved something may have been cut short, and another archive may have what one denies. So the
    /// question is put again at once, until each archive has had its turn to deny it.
    pub(super) fn handle_answer(
        &mut self,
        Respondent { archive, caught_up_to }: Respondent,
        proved_something: bool,
        past: &mut Past,
        now: Timestamp,
    ) {
        (self.ask_at, self.denials) = (now, if proved_something { 0 } else { self.denials + 1 });
        self.deniers.extend((!proved_something && caught_up_to >= self.denied_up_to).then_some(archive));
        if self.denials >= self.archives.len() {
            // One archive may have had every turn.
            let is_denied =
                !is_majority(self.archives.difference(&self.deniers).count(), self.archives.len());
            // The past-perfect time may be waiting for more of those that are asked about once.
            let pause = if is_denied && !std::mem::take(&mut self.once).is_empty() {
                TICK
            } else {
                CONFIRMATION_DEADLINE
            };
            (self.ask_at, self.denials) = (now + pause, 0);
            for (priority, level, id) in self.asked.drain(..) {
                if level >= YIELDING_LEVEL
                    && !past.queued(Queue::Receipts(priority)).is_empty()
                    && self.open.get(&id) == Some(&priority)
                {
                    self.open.remove(&id);
                    put_off(id, priority, past);
                    continue;
                }
                let level = (level + 1).min(LEVELS - 1);
                self.levels[priority as usize][level]
                    .push_back((now + CONFIRMATION_DEADLINE * (1 << level), id));
            }
        }
    }
}

fn put_off(id: PaymentId, priority: Priority, past: &mut Past) {
    past.push_question(Queue::Receipts(priority), Question { id, issued_at: Timestamp::ZERO });
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn id(number: u32) -> PaymentId {
        let mut id = [0; 32];
        id[..4].copy_from_slice(&number.to_be_bytes());
        PaymentId(id)
    }

    fn at(second: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_secs(second)
    }

    /// Five times as many as there is room for, which is enough for a file.
    fn flooded() -> (Inquiries, Past) {
        let (mut inquiries, mut past) = (Inquiries::new(1, 0), Past::new(std::env::temp_dir()));
        (0..20_000).for_each(|number| inquiries.keep(id(number), Priority::Doubtful, &mut past, at(0)));
        (inquiries, past)
    }

    #[test]
    fn memory_is_bounded_and_every_payment_is_asked_about_again_and_again() {
        let (mut inquiries, mut past) = flooded();
        for round in 0..2 {
            let mut asked = BTreeSet::new();
            for now in (300 * round..300 * (round + 1)).map(at) {
                asked.extend(inquiries.poll(&mut past, now).into_iter().flatten());
                inquiries.handle_answer(Respondent::default(), false, &mut past, now);
                assert!(inquiries.open.len() <= 5 * MAX_RECEIPT_REQUESTS);
            }
            assert_eq!(asked.len(), 20_000);
        }
    }

    #[test]
    fn only_half_of_the_archives_that_are_listed_now_can_deny_a_payment() {
        let (mut inquiries, mut past) = (Inquiries::new(1, 0), Past::new(std::env::temp_dir()));
        inquiries.add_once(at(0), |_| vec![id(1)], at(0));
        inquiries.archives = [1, 2, 3].into();
        let mut is_open_after = |archive| {
            for _ in 0..3 {
                inquiries.handle_answer(Respondent { archive, caught_up_to: at(0) }, false, &mut past, at(0));
            }
            !inquiries.once.is_empty()
        };
        assert_eq!([0, 1, 2].map(&mut is_open_after), [true, true, false]);
    }

    /// An answer takes 10 ms and proves 500 payments. One payment in a hundred is a cheat's, and has no receipt.
    #[test]
    fn what_a_small_reader_had_to_forget_is_fetched_as_fast_as_archives_answer() {
        let (mut inquiries, mut past) = (Inquiries::new(2, 16 << 20), Past::new(std::env::temp_dir()));
        (0..100_000).for_each(|number| inquiries.keep(id(number), Priority::Vouched, &mut past, at(0)));
        let mut lacking: BTreeSet<_> = (0..100_000).filter(|number| number % 100 != 0).map(id).collect();
        for now in (0..1000).map(|tick| at(0) + Duration::from_millis(10 * tick)) {
            let Some(asked) = inquiries.poll(&mut past, now) else { continue };
            let proved: Vec<_> = asked.iter().filter(|id| lacking.remove(id)).take(500).collect();
            proved.iter().for_each(|id| inquiries.handle_decided(id));
            inquiries.handle_answer(Respondent::default(), !proved.is_empty(), &mut past, now);
        }
        assert_eq!(lacking.len(), 0, "it is still behind after ten seconds");
    }

    #[test]
    fn a_payment_with_many_votes_goes_before_those_of_liars() {
        let (mut inquiries, mut past) = flooded();
        let vouched = [id(4000), id(30_000)];
        assert!(vouched.iter().all(|&id| inquiries.add(id, Priority::Vouched, at(0))));
        assert_eq!(inquiries.poll(&mut past, at(1)).unwrap()[..2], vouched);
    }
}
