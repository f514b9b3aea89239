//! Earlier bundles, with the votes on them that have been checked.
//!
//! When a gateway dies, the payments of each of its bundles come back spread over many of ours. With the shelf
//! each such bundle costs one fetch and one batch of signatures, however many of ours point to it.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use tallyline_protocol::wire::LONGEST_RETRY_AFTER;
use tallyline_protocol::{Bundle, BundleRoot, Timestamp, Vote};

/// In payments: about 80 MB.
const CAPACITY: usize = 1 << 17;

#[derive(Debug)]
struct Shelved {
    bundle: Arc<Bundle>,
    /// By validator.
    checked: Vec<Option<Vote>>,
}

#[derive(Debug)]
pub(crate) struct Shelf {
    validators: usize,
    bundles: HashMap<BundleRoot, Shelved>,
    oldest_first: VecDeque<(Timestamp, BundleRoot, usize)>,
    weight: usize,
}

impl Shelf {
    pub fn new(validators: usize) -> Self {
        Self { validators, bundles: HashMap::default(), oldest_first: VecDeque::new(), weight: 0 }
    }

    pub fn get(&self, root: &BundleRoot) -> Option<&Arc<Bundle>> {
        self.bundles.get(root).map(|shelved| &shelved.bundle)
    }

    /// Also drops the oldest, if there is no room for them or every copy of their payments has had time to come.
    pub fn put(&mut self, now: Timestamp, bundle: Arc<Bundle>) {
        if self.bundles.contains_key(&bundle.root()) {
            return;
        }
        // A vote takes about a quarter of the room of a payment with its encoding and its hashes.
        let weight = bundle.ids().len() + self.validators / 4;
        self.weight += weight;
        self.oldest_first.push_back((now, bundle.root(), weight));
        self.bundles.insert(bundle.root(), Shelved { bundle, checked: vec![None; self.validators] });
        while let Some((_, root, weight)) = self
            .oldest_first
            .pop_front_if(|(since, ..)| self.weight > CAPACITY || now.since(*since) > LONGEST_RETRY_AFTER)
        {
            self.bundles.remove(&root);
            self.weight -= weight;
        }
    }

    pub fn has_checked(&self, root: &BundleRoot, vote: &Vote) -> bool {
        let shelved = self.bundles.get(root);
        shelved.is_some_and(|shelved| shelved.checked[vote.validator.as_usize()].as_ref() == Some(vote))
    }

    pub fn note_checked<'a>(&mut self, root: &BundleRoot, votes: impl Iterator<Item = &'a Vote>) {
        if let Some(shelved) = self.bundles.get_mut(root) {
            votes.for_each(|vote| shelved.checked[vote.validator.as_usize()] = Some(vote.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn a_steady_trickle_does_not_fill_the_shelf() {
        let (sample, mut shelf) = (Sample::new(1, 6), Shelf::new(6));
        for second in 0..200 {
            let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, second, 1)]);
            shelf.put(Sample::EPOCH + Duration::from_secs(second), Arc::new(bundle));
        }
        assert_eq!(shelf.bundles.len(), 31);
    }
}
