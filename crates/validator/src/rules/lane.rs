//! The waiting bundles of one class of senders: a queue for each, served in turn.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use super::intake::{Sender, Submission};

#[derive(Default)]
pub(super) struct Lane {
    queues: BTreeMap<Sender, Queue>,
    cost: usize,
    served_last: Option<Sender>,
}

#[derive(Default)]
struct Queue {
    bundles: VecDeque<(Duration, Submission)>,
    cost: usize,
}

impl Lane {
    /// Of all that waits, in payments.
    pub fn cost(&self) -> usize {
        self.cost
    }

    /// For each sender: its next bundle, when that arrived, and the cost of all that it has waiting.
    pub fn fronts(&self) -> impl Iterator<Item = (&Submission, Duration, usize)> {
        self.queues
            .values()
            .filter_map(|queue| queue.bundles.front().map(|(arrived, sent)| (sent, *arrived, queue.cost)))
    }

    pub fn push(&mut self, submission: Submission, uptime: Duration) {
        let queue = self.queues.entry(submission.sender).or_default();
        queue.cost += submission.cost();
        self.cost += submission.cost();
        queue.bundles.push_back((uptime, submission));
    }

    pub fn pop(&mut self, sender: Sender) -> Option<Submission> {
        let queue = self.queues.get_mut(&sender)?;
        let (_, submission) = queue.bundles.pop_front()?;
        queue.cost -= submission.cost();
        self.cost -= submission.cost();
        if queue.bundles.is_empty() {
            self.queues.remove(&sender);
        }
        Some(submission)
    }

    pub fn pop_from_longest(&mut self) -> Option<Submission> {
        let (&longest, _) = self.queues.iter().max_by_key(|(_, queue)| queue.cost)?;
        self.pop(longest)
    }

    pub fn take_batch(&mut self, full: usize) -> Vec<Submission> {
        let (mut batch, mut cost) = (Vec::new(), 0);
        while cost < full {
            let after = self.queues.range((self.served_last.map_or(Unbounded, Excluded), Unbounded));
            let Some((&sender, _)) = after.chain(&self.queues).next() else { break };
            self.served_last = Some(sender);
            batch.extend(self.pop(sender).inspect(|submission| cost += submission.cost()));
        }
        batch
    }

    pub fn shed_older(&mut self, cutoff: Duration, shed: &mut VecDeque<Submission>) {
        let stale = |queue: &Queue| queue.bundles.iter().take_while(|(arrived, _)| *arrived < cutoff).count();
        let senders: Vec<_> = self
            .queues
            .iter()
            .flat_map(|(&sender, queue)| std::iter::repeat_n(sender, stale(queue)))
            .collect();
        shed.extend(senders.into_iter().filter_map(|sender| self.pop(sender)));
    }
}
