//! The waiting bundles of one class of senders, served so that none can crowd out the others.
//!
//! This is self-clocked fair queueing. Each sender's next bundle is tagged with how much the sender will have been served once that is
//! done, and the lowest tag goes next. So a sender that asks for little waits for little. Equal tags go in order of arrival.
//!
//! The sender with the longest queue gets several shares, and the others in proportion, so that all wait about equally long. None gets less than one.

use std::collections::{BTreeMap, VecDeque};

pub(super) struct FairQueue<S, T> {
    most_shares: usize,
    /// No queue is empty.
    queues: BTreeMap<S, Queue<T>>,
    cost: usize,
    /// The tag of the last item served.
    served: u64,
    arrivals: u64,
}

struct Queue<T> {
    items: VecDeque<Queued<T>>,
    cost: usize,
    /// The tag of its last item served, or of anyone's when it began to wait.
    served: u64,
}

struct Queued<T> {
    arrival: u64,
    cost: usize,
    item: T,
}

impl<T> Queue<T> {
    /// The tag of its first item.
    fn tag(&self, per_share: usize) -> u64 {
        let cost = self.items[0].cost;
        self.served + (cost * per_share).div_ceil(self.cost.max(1)).min(cost) as u64
    }
}

impl<S: Copy + Ord, T> FairQueue<S, T> {
    /// No sender is served more than `most_shares` times as fast as another that waits.
    pub fn new(most_shares: usize) -> Self {
        Self { most_shares, queues: BTreeMap::new(), cost: 0, served: 0, arrivals: 0 }
    }

    /// Of all that waits.
    pub fn cost(&self) -> usize {
        self.cost
    }

    /// Each sender with its next item, and that item's place in the order of service.
    pub fn fronts(&self) -> impl Iterator<Item = ((u64, u64), S, &T)> {
        let per_share = self.per_share();
        self.queues.iter().map(move |(&sender, queue)| {
            let Queued { arrival, item, .. } = &queue.items[0];
            ((queue.tag(per_share), *arrival), sender, item)
        })
    }

    pub fn push(&mut self, sender: S, cost: usize, item: T) {
        let empty = Queue { items: VecDeque::new(), cost: 0, served: self.served };
        let queue = self.queues.entry(sender).or_insert(empty);
        self.arrivals += 1;
        queue.items.push_back(Queued { arrival: self.arrivals, cost, item });
        queue.cost += cost;
        self.cost += cost;
    }

    /// Takes a sender's next item.
    pub fn pop(&mut self, sender: S) -> Option<T> {
        let per_share = self.per_share();
        let queue = self.queues.get_mut(&sender)?;
        queue.served = queue.tag(per_share);
        let Queued { cost, item, .. } = queue.items.pop_front()?;
        (queue.cost, self.cost, self.served) =
            (queue.cost - cost, self.cost - cost, self.served.max(queue.served));
        if queue.items.is_empty() {
            self.queues.remove(&sender);
        }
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
        let Some(Queue { items, cost, served }) = self.queues.remove(&sender) else { return Vec::new() };
        let (removed, items): (VecDeque<_>, _) = items.into_iter().partition(|queued| unwanted(&queued.item));
        let freed = removed.iter().map(|queued| queued.cost).sum::<usize>();
        if !items.is_empty() {
            self.queues.insert(sender, Queue { items, cost: cost - freed, served });
        }
        self.cost -= freed;
        removed.into_iter().map(|queued| queued.item).collect()
    }

    /// The length of queue that earns one share.
    fn per_share(&self) -> usize {
        self.queues.values().map(|queue| queue.cost).max().unwrap_or_default().div_ceil(self.most_shares)
    }
}
