//! Which accounts that were never opened may have a row, so that no other is looked for on the disk.
//!
//! Its size is fixed, so strangers who pay millions of such accounts only make it useless.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;

const BITS: usize = 1 << 23;

/// A Bloom filter with one hash, in a megabyte.
pub struct Sieve {
    words: Vec<u64>,
    hasher: RandomState,
}

impl Default for Sieve {
    fn default() -> Self {
        Self { words: vec![0; BITS / 64], hasher: RandomState::default() }
    }
}

impl Sieve {
    pub fn insert(&mut self, account: &[u8]) {
        let (word, bit) = self.place(account);
        self.words[word] |= bit;
    }

    pub fn may_have(&self, account: &[u8]) -> bool {
        let (word, bit) = self.place(account);
        self.words[word] & bit != 0
    }

    fn place(&self, account: &[u8]) -> (usize, u64) {
        let place = self.hasher.hash_one(account) as usize % BITS;
        (place / 64, 1 << (place % 64))
    }
}
