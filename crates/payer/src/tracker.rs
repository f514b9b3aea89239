//! Which open payments are being sent, and when the archives are asked about each. Times are steady.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tallyline_protocol::wire::LONGEST_RETRY_AFTER;
use tallyline_protocol::{PROMISED, PaymentId, Timestamp};

/// How many inquiries may be out at once.
const MAX_INQUIRIES: usize = 16;
const LEAST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
struct Watched {
    /// Its key in the ordered maps. Those are far quicker with keys that rise than with ids.
    serial: u64,
    since: Timestamp,
    /// Absent while an inquiry is out, and while the payment is left to the courier.
    due: Option<Timestamp>,
    /// Whether a gateway is unlikely to bring its proof.
    is_urgent: bool,
    /// Whether the courier has it, and has yet to call it overdue. Only the courier knows when it left.
    is_left_to_courier: bool,
    /// From when an inquiry that finds nothing is a reason to ask for the time and the amendments.
    news_due: Timestamp,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Tracker {
    /// The payments that the courier has.
    pub sent: HashSet<PaymentId>,
    /// The watched payments that no inquiry has come back for.
    pub unheard: BTreeMap<u64, PaymentId>,
    watched: HashMap<PaymentId, Watched>,
    timers: BTreeMap<(Timestamp, u64), PaymentId>,
    serials: u64,
    inquiries: usize,
}

impl Tracker {
    /// Has the archives asked about a payment, unless it ends before it is [overdue](Self::handle_overdue).
    pub fn watch(&mut self, now: Timestamp, id: PaymentId) {
        self.watched.entry(id).or_insert_with(|| {
            self.serials += 1;
            self.unheard.insert(self.serials, id);
            Watched {
                serial: self.serials,
                since: now,
                due: None,
                is_urgent: false,
                is_left_to_courier: true,
                news_due: now + PROMISED,
            }
        });
    }

    /// Has them asked about a watched payment at once, unless they have been.
    pub fn handle_overdue(&mut self, now: Timestamp, id: PaymentId) {
        if let Some(watched) = self.watched.get_mut(&id).filter(|it| it.is_left_to_courier) {
            (watched.is_left_to_courier, watched.due) = (false, Some(now));
            self.timers.insert((now, watched.serial), id);
        }
    }

    /// Has them asked about a watched payment at once, and then often. Saying so again changes nothing.
    pub fn hurry(&mut self, now: Timestamp, id: PaymentId) {
        self.handle_overdue(now, id);
        let Some(watched) = self.watched.get_mut(&id).filter(|it| !it.is_urgent) else { return };
        watched.is_urgent = true;
        if let Some(due) = &mut watched.due {
            self.timers.remove(&(std::mem::replace(due, now), watched.serial));
            self.timers.insert((now, watched.serial), id);
        }
    }

    /// Whether the archives have been asked about a payment, or are about to be.
    pub fn is_overdue(&self, id: PaymentId) -> bool {
        self.watched.get(&id).is_some_and(|it| !it.is_left_to_courier)
    }

    pub fn handle_ended(&mut self, id: PaymentId) {
        if let Some(Watched { serial, due, .. }) = self.watched.remove(&id) {
            self.unheard.remove(&serial);
            due.and_then(|due| self.timers.remove(&(due, serial)));
        }
    }

    /// Unless the payment has ended, returns whether it is time to ask why. The answer seldom changes, so each time is at four times the
    /// age of the last, up to a limit.
    pub fn handle_answer(&mut self, now: Timestamp, id: PaymentId) -> Option<bool> {
        self.inquiries = self.inquiries.saturating_sub(1);
        self.unheard.remove(&self.watched.get(&id)?.serial);
        let watched = self.watched.get_mut(&id).filter(|it| it.due.is_none())?;
        let age = now.since(watched.since);
        let pause = if watched.is_urgent { age / 8 } else { age / 2 };
        self.timers
            .insert((*watched.due.insert(now + pause.clamp(LEAST_PAUSE, LONGEST_PAUSE)), watched.serial), id);
        let wants_news = now >= watched.news_due;
        if wants_news {
            watched.news_due = now + (3 * age).min(LONGEST_RETRY_AFTER);
        }
        Some(wants_news)
    }

    /// Too few archives have told the time, so they are asked again after the next inquiry.
    pub fn handle_no_news(&mut self) {
        self.watched.values_mut().for_each(|it| it.news_due = it.since + PROMISED);
    }

    pub fn poll_inquiry(&mut self, now: Timestamp) -> Option<PaymentId> {
        self.poll_timeout().filter(|&due| due <= now)?;
        let (_, id) = self.timers.pop_first()?;
        self.watched.get_mut(&id).expect("only watched payments have timers").due = None;
        self.inquiries += 1;
        Some(id)
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.timers.keys().next().filter(|_| self.inquiries < MAX_INQUIRIES).map(|&(due, _)| due)
    }
}
