//! A queue in which liars hold up only themselves.
//!
//! Liars can stamp any number of payments, and nothing tells those from one that a few honest validators have seen. So such work
//! stands in a queue for each of its voters, and the queues take turns. Work that an honest validator must have voted for has a
//! queue of its own, which gets every other turn.

use std::collections::BTreeMap;

use tallyline_protocol::{Quorum, ValidatorIndex, ValidatorSet};

/// The validator whose queue it is, or `None` for the common queue.
pub(crate) type QueueOwner = Option<ValidatorIndex>;

/// The validators that some work is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sponsors(Option<ValidatorSet>);

impl Sponsors {
    /// More than can lie.
    pub const MANY: Self = Self(None);

    pub fn among(quorum: Quorum, voters: ValidatorSet) -> Self {
        Self((1..=quorum.byzantine()).contains(&voters.len()).then_some(voters))
    }

    pub fn queues(self) -> impl Iterator<Item = QueueOwner> {
        self.0.into_iter().flat_map(|few| few.iter()).map(Some).chain(self.0.is_none().then_some(None))
    }
}

#[derive(Debug)]
pub(crate) struct Turns<K> {
    /// Each key's number, and the queues that it stands in.
    waiting: BTreeMap<K, (u64, Vec<QueueOwner>)>,
    queues: BTreeMap<(QueueOwner, u64), K>,
    arrivals: u64,
    /// The queue that was served last, and the last validator's queue that was.
    served: (QueueOwner, QueueOwner),
}

impl<K> Default for Turns<K> {
    fn default() -> Self {
        Self {
            waiting: BTreeMap::new(),
            queues: BTreeMap::new(),
            arrivals: 0,
            served: (Some(ValidatorIndex(0)), None),
        }
    }
}

impl<K: Copy + Ord> Turns<K> {
    /// A key that is waiting keeps its place.
    pub fn push(&mut self, key: K, sponsors: Sponsors) {
        self.arrivals += 1;
        let (number, queues) = self.waiting.entry(key).or_insert((self.arrivals, Vec::new()));
        queues.extend(sponsors.queues().filter(|&queue| self.queues.insert((queue, *number), key).is_none()));
    }

    pub fn holds(&self, key: K) -> bool {
        self.waiting.contains_key(&key)
    }

    pub fn remove(&mut self, key: K) {
        if let Some((number, queues)) = self.waiting.remove(&key) {
            queues.into_iter().for_each(|queue| _ = self.queues.remove(&(queue, number)));
        }
    }

    /// The first key of the common queue.
    pub fn first_common(&self) -> Option<K> {
        self.queues.first_key_value().filter(|((queue, _), _)| queue.is_none()).map(|(_, &key)| key)
    }

    /// The first key of the next queue that may be served.
    pub fn pop(&mut self, may_serve: impl Fn(QueueOwner) -> bool) -> Option<K> {
        let after =
            |queue| self.queues.range((queue, u64::MAX)..).next().map(|(&(queue, _), &key)| (queue, key));
        let from = |queue| std::iter::successors(after(queue), |&(queue, _)| after(queue));
        let (last, last_validator) = self.served;
        let round = from(last_validator).chain(from(None).take_while(|&(queue, _)| queue <= last_validator));
        let common = self.first_common().map(|key| (None, key));
        let mut order = common.filter(|_| last.is_some()).into_iter().chain(round).chain(common);
        let (queue, key) = order.find(|&(queue, _)| may_serve(queue))?;
        drop(order);
        self.served = (queue, queue.or(last_validator));
        self.remove(key);
        Some(key)
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn validators_queues_take_turns_and_the_common_one_gets_every_other() {
        let (quorum, mut turns) = (Sample::new(1, 11).network.quorum(), Turns::default());
        let work: [(char, &[u16]); 8] = [
            ('a', &[9]),
            ('b', &[9, 10]),
            ('c', &[9]),
            ('d', &[9]),
            ('e', &[0, 9]),
            ('f', &[0, 1, 2]),
            ('g', &[0, 1, 2]),
            ('a', &[9]),
        ];
        for (key, voters) in work {
            turns.push(key, Sponsors::among(quorum, voters.iter().map(|&it| ValidatorIndex(it)).collect()));
        }
        assert_eq!(turns.pop(|queue| queue == Some(ValidatorIndex(1))), None);
        assert_eq!(String::from_iter(std::iter::from_fn(|| turns.pop(|_| true))), "fegabcd");
    }
}
