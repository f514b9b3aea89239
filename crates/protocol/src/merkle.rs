//! Merkle trees over payments and over stamps.
//!
//! Nodes pair up from the left, and an odd one out moves up unchanged. Leaves, nodes and roots have separate
//! domains and the root binds the leaf count, so a path proves one leaf at one index and nothing else.

use commonware_cryptography::Hasher as _;
use commonware_parallel::Sequential;
use serde::{Deserialize, Serialize};

use crate::hash::{Digest, Domain};

/// A whole tree, for making paths.
#[derive(Clone, Debug)]
pub struct Tree {
    /// The leaves, then each level above them in turn.
    nodes: Vec<Digest>,
    count: usize,
}

/// The way from one leaf to the root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    /// The leaf's position.
    pub index: u16,
    /// The number of leaves.
    pub count: u16,
    /// The siblings on the way, lowest first.
    pub siblings: Vec<Digest>,
}

fn node(left: &Digest, right: &Digest) -> Digest {
    Domain::Node.hash_bytes(&[&left.0, &right.0])
}

fn root(count: usize, top: &Digest) -> Digest {
    Domain::Root.hash(&(count, top))
}

impl Tree {
    /// Builds the tree over at most 65,535 leaf hashes.
    pub fn new(leaves: impl ExactSizeIterator<Item = Digest>) -> Self {
        let count = leaves.len();
        assert!(count <= usize::from(u16::MAX), "callers bound their leaves");
        let mut nodes = Vec::with_capacity(2 * count + 16);
        nodes.extend(leaves);
        let mut level = 0..count;
        while level.len() > 1 {
            let (pairs, odd) = nodes[level.clone()].as_chunks::<2>();
            let (above, odd) = (Domain::Node.hash_each(pairs.iter()), odd.first().copied());
            nodes.extend(above.into_iter().chain(odd));
            level = level.end..nodes.len();
        }
        Self { nodes, count }
    }

    /// The root. An empty tree has zeros in place of its top node.
    pub fn root(&self) -> Digest {
        root(self.count, self.nodes.last().unwrap_or(&Digest([0; 32])))
    }

    pub(crate) fn leaves(&self) -> &[Digest] {
        &self.nodes[..self.count]
    }

    /// The path of the leaf at `index`, which must exist.
    pub fn path(&self, index: usize) -> Path {
        assert!(index < self.count, "no such leaf");
        let mut siblings = Vec::with_capacity(10);
        let (mut start, mut width, mut position) = (0, self.count, index);
        while width > 1 {
            if position ^ 1 < width {
                siblings.push(self.nodes[start + (position ^ 1)]);
            }
            (start, width, position) = (start + width, width.div_ceil(2), position / 2);
        }
        Path { index: index as u16, count: self.count as u16, siblings }
    }
}

impl Path {
    /// The root that this path leads to from `leaf`, or `None` if the path has an impossible shape.
    pub fn root(&self, leaf: Digest) -> Option<Digest> {
        if self.index >= self.count {
            return None;
        }
        let mut siblings = self.siblings.iter();
        let (mut hash, mut width, mut position) = (leaf, self.count, self.index);
        while width > 1 {
            if position % 2 == 1 {
                hash = node(siblings.next()?, &hash);
            } else if position + 1 < width {
                hash = node(&hash, siblings.next()?);
            }
            (width, position) = (width.div_ceil(2), position / 2);
        }
        siblings.next().is_none().then(|| root(usize::from(self.count), &hash))
    }
}

/// Everything that is hashed once for each payment is shorter.
const USUAL_BYTES: usize = 416;

impl Domain {
    /// [`Self::hash`] of each value. With AVX-512 the library hashes sixteen of one length at once.
    pub fn hash_each<T: Serialize>(self, values: impl ExactSizeIterator<Item = T>) -> Vec<Digest> {
        let (label, mut digests) = (self.label(), vec![Digest([0; 32]); values.len()]);
        let (mut text, mut spans, mut end) = (Vec::new(), Vec::with_capacity(digests.len()), 0);
        for (position, value) in values.enumerate() {
            let start = end + 1 + label.len();
            if text.len() < start + USUAL_BYTES {
                // The values still to come are taken to be like those so far.
                text.resize(start + USUAL_BYTES + end / position.max(1) * (digests.len() - position), 0);
            }
            text[end] = label.len() as u8;
            text[end + 1..start].copy_from_slice(label);
            match postcard::to_slice(&value, &mut text[start..]) {
                Ok(bytes) => {
                    spans.push((position, end..start + bytes.len()));
                    end = start + bytes.len();
                }
                Err(_) => digests[position] = self.hash(&value),
            }
        }
        spans.sort_unstable_by_key(|(_, span)| span.len());
        let messages = Vec::from_iter(spans.iter().map(|(_, span)| &text[span.clone()]));
        let hashed = commonware_cryptography::Sha256::hash_many(&messages, &Sequential);
        spans.iter().zip(hashed).for_each(|(&(position, _), digest)| digests[position] = Digest(digest.0));
        digests
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn hashing_values_together_gives_each_its_own_hash(
        lengths in proptest::collection::vec(proptest::sample::select(&[0, 40, 46, 47, 110, 300, 5000][..]), 0..200),
    ) {
        let values = Vec::from_iter((0..).zip(lengths).map(|(byte, length)| vec![byte as u8; length]));
        let alone = Vec::from_iter(values.iter().map(|value| Domain::Node.hash(value)));
        proptest::prop_assert_eq!(Domain::Node.hash_each(values.iter()), alone);
    }
}
