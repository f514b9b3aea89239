//! Earlier bundles, with the votes on them that have been checked.
//!
//! When a gateway dies, the payments of each of its bundles come back spread over many of ours. With the shelf
//! each such bundle costs one fetch and one batch of signatures, however many of ours point to it.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use tallyline_protocol::{Bundle, BundleRoot, Vote};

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
    oldest_first: VecDeque<(BundleRoot, usize)>,
    weight: usize,
}

impl Shelf {
    pub fn new(validators: usize) -> Self {
        Self { validators, bundles: HashMap::default(), oldest_first: VecDeque::new(), weight: 0 }
    }

    pub fn get(&self, root: &BundleRoot) -> Option<&Arc<Bundle>> {
        self.bundles.get(root).map(|shelved| &shelved.bundle)
    }

    pub fn put(&mut self, bundle: Arc<Bundle>) {
        if self.bundles.contains_key(&bundle.root()) {
            return;
        }
        // A vote takes about a quarter of the room of a payment with its encoding and its hashes.
        let weight = bundle.ids().len() + self.validators / 4;
        self.weight += weight;
        self.oldest_first.push_back((bundle.root(), weight));
        self.bundles.insert(bundle.root(), Shelved { bundle, checked: vec![None; self.validators] });
        while let Some((root, weight)) = self.oldest_first.pop_front_if(|_| self.weight > CAPACITY) {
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
