//! The payments that wait for a route, and whose turn is next.
//!
//! A payment that may have reached the validators goes first, oldest first: they will forget its votes, and then only
//! an archive has its receipt. There are never more of those than gateways had in flight.
//!
//! The rest were shed or never sent, and lose nothing but time. Those that can still make their second go next, newest
//! first, so that payers who are at the till do not queue behind an outage's backlog. The backlog goes last and oldest
//! first. No order clears it sooner, and in this one the longest wait is least.
//!
//! A retry shuns the route that it failed on, so the next in line may find room where the first found none. Those
//! that shun the same route queue together, and any number of them are passed over at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::{PaymentId, Timestamp};

use super::flight::Flight;

/// For this long after it was submitted, a payment goes before the backlog.
const FRESH: Duration = Duration::from_secs(1);

/// All that decides which routes a retry may take: the one that it failed on, and whether it may have votes.
pub(super) type Class = (Option<usize>, bool);

/// Payments by when they were submitted.
type Queue = BTreeSet<(Timestamp, PaymentId)>;

/// The lowest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Stranded { submitted: Timestamp },
    Fresh { age: Duration },
    Backlog { submitted: Timestamp },
}

/// An entry counts only while its flight is still waiting for a route. No queue is empty.
#[derive(Debug, Default)]
pub(super) struct Retries(BTreeMap<Class, Queue>);

impl Retries {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, id: PaymentId, flight: &Flight) -> Class {
        let class = (flight.failed_on, flight.may_have_votes);
        self.0.entry(class).or_default().insert((flight.submitted, id));
        class
    }

    /// The next whose class is not `passed_over`.
    pub fn pop(&mut self, now: Timestamp, passed_over: &BTreeSet<Class>) -> Option<PaymentId> {
        let queues = self.0.iter().filter(|(class, _)| !passed_over.contains(class));
        let (turn, class) = queues.map(|(&class, queue)| (turn(now, class, queue), class)).min()?;
        let queue = self.0.get_mut(&class)?;
        let (_, id) = if matches!(turn, Turn::Fresh { .. }) { queue.pop_last() } else { queue.pop_first() }?;
        if queue.is_empty() {
            self.0.remove(&class);
        }
        Some(id)
    }
}

/// The best turn in a queue.
fn turn(now: Timestamp, (_, may_have_votes): Class, queue: &Queue) -> Turn {
    let [submitted, newest] = [queue.first(), queue.last()].map(|end| end.expect("no queue is empty").0);
    match now.since(newest) {
        _ if may_have_votes => Turn::Stranded { submitted },
        age if age < FRESH => Turn::Fresh { age },
        _ => Turn::Backlog { submitted },
    }
}
