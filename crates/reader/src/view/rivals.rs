//! Who has voted against a payment, among all that its payer has claimed.
//!
//! A payer can make thousands of payments that each overlap thousands of others, so they are never compared in pairs.
//! The claims are the leaves of an interval tree whose nodes also know who voted below them. A search enters a node only
//! for a validator that it has not met, so it finds at most n rivals and misses no validator.

use tallyline_protocol::{Offset, Range, ValidatorSet};

/// One account's payments that have votes. `K` names a payment.
#[derive(Debug)]
pub(super) struct Rivals<K> {
    /// By ascending start.
    claims: Vec<(K, Range)>,
    /// A heap-ordered tree over `claims`: the greatest end, and all the voters, below each node.
    nodes: Vec<(Offset, ValidatorSet)>,
    /// By descending floor, with all who voted for that floor or a higher one.
    floors: Vec<(Offset, ValidatorSet)>,
}

impl<K: Copy + PartialEq> Rivals<K> {
    pub(super) fn new(
        mut claims: Vec<(K, Range, ValidatorSet)>,
        mut floors: Vec<(Offset, ValidatorSet)>,
    ) -> Self {
        claims.sort_by_key(|(_, range, _)| range.start);
        let leaves = claims.len().next_power_of_two();
        let mut nodes = vec![(Offset(0), ValidatorSet::default()); 2 * leaves];
        for (node, &(_, range, voters)) in nodes[leaves..].iter_mut().zip(&claims) {
            *node = (range.end, voters);
        }
        for node in (1..leaves).rev() {
            let (left, right) = (nodes[2 * node], nodes[2 * node + 1]);
            nodes[node] = (left.0.max(right.0), left.1 | right.1);
        }
        floors.sort_by_key(|&(floor, _)| std::cmp::Reverse(floor));
        for at in 1..floors.len() {
            floors[at].1 = floors[at].1 | floors[at - 1].1;
        }
        Self { claims: claims.into_iter().map(|(key, range, _)| (key, range)).collect(), nodes, floors }
    }

    /// Payments that overlap `own`, each with those of its voters that no earlier one has.
    pub(super) fn of(&self, own: K, range: Range) -> Vec<(K, ValidatorSet)> {
        let leaves = self.nodes.len() / 2;
        let candidates = self.claims.partition_point(|(_, other)| other.start < range.end);
        let (mut rivals, mut met, mut stack) = (Vec::new(), ValidatorSet::default(), vec![(1, 0, leaves)]);
        while let Some((node, first, count)) = stack.pop() {
            let (end, unmet) = (self.nodes[node].0, self.nodes[node].1 - met);
            if first >= candidates || end <= range.start || unmet.is_empty() {
                continue;
            }
            if count > 1 {
                stack.extend([(2 * node + 1, first + count / 2, count / 2), (2 * node, first, count / 2)]);
            } else if self.claims[first].0 != own {
                rivals.push((self.claims[first].0, unmet));
                met |= unmet;
            }
        }
        rivals
    }

    /// Who voted for a floor above `start`.
    pub(super) fn floors_above(&self, start: Offset) -> ValidatorSet {
        let above = self.floors.partition_point(|&(floor, _)| floor > start);
        self.floors[..above].last().map_or_else(ValidatorSet::default, |&(_, voters)| voters)
    }
}
