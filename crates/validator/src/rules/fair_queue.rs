//! The waiting bundles of one class of senders, served so that each busy sender gets an equal number of payments.
//!
//! This is self-clocked fair queueing. A bundle is tagged with how much its sender will have been served once it is
//! done, and the lowest tag goes next. So a sender that asks for little waits for little. Equal tags go in order of arrival.

use std::collections::{BTreeMap, VecDeque};

pub(super) struct FairQueue<S, T> {
    /// No queue is empty.
    queues: BTreeMap<S, VecDeque<Tagged<T>>>,
    cost: usize,
    /// The tag of the last item served.
    served: u64,
    arrivals: u64,
}

struct Tagged<T> {
    tag: u64,
    arrival: u64,
    cost: usize,
    item: T,
}

impl<S: Copy + Ord, T> FairQueue<S, T> {
    pub fn new() -> Self {
        Self { queues: BTreeMap::new(), cost: 0, served: 0, arrivals: 0 }
    }

    /// Of all that waits.
    pub fn cost(&self) -> usize {
        self.cost
    }

    /// Each sender with its next item, and that item's place in the order of service.
    pub fn fronts(&self) -> impl Iterator<Item = ((u64, u64), S, &T)> {
        self.queues.iter().map(|(&sender, queue)| ((queue[0].tag, queue[0].arrival), sender, &queue[0].item))
    }

    pub fn push(&mut self, sender: S, cost: usize, item: T) {
        let queue = self.queues.entry(sender).or_default();
        let tag = queue.back().map_or(self.served, |last| last.tag.max(self.served)) + cost as u64;
        self.arrivals += 1;
        queue.push_back(Tagged { tag, arrival: self.arrivals, cost, item });
        self.cost += cost;
    }

    /// Takes a sender's next item.
    pub fn pop(&mut self, sender: S) -> Option<T> {
        let queue = self.queues.get_mut(&sender)?;
        let Tagged { tag, cost, item, .. } = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&sender);
        }
        (self.cost, self.served) = (self.cost - cost, self.served.max(tag));
        Some(item)
    }

    /// Takes items in order until they cost `full` or more.
    pub fn take_batch(&mut self, full: usize) -> Vec<T> {
        let (mut batch, before) = (Vec::new(), self.cost);
        while before - self.cost < full
            && let Some((_, sender)) = self.fronts().map(|(tag, sender, _)| (tag, sender)).min()
        {
            batch.extend(self.pop(sender));
        }
        batch
    }

    /// Takes out those of a sender's items that are `unwanted`, in order.
    pub fn remove(&mut self, sender: S, unwanted: impl Fn(&T) -> bool) -> Vec<T> {
        let queue = self.queues.remove(&sender).unwrap_or_default();
        let (removed, kept): (VecDeque<_>, _) = queue.into_iter().partition(|tagged| unwanted(&tagged.item));
        if !kept.is_empty() {
            self.queues.insert(sender, kept);
        }
        self.cost -= removed.iter().map(|tagged| tagged.cost).sum::<usize>();
        removed.into_iter().map(|tagged| tagged.item).collect()
    }
}
