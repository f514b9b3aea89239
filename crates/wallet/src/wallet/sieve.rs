//! Telling from memory that a bill is new. Nearly every bill is, and asking the index costs more than signing does.

/// 8 MiB. With a million bills, one new bill in 70 must still be looked up.
const BITS: usize = 1 << 26;

/// One bit for each filed topic, chosen by the topic's first bytes.
pub(super) struct Sieve {
    /// It has the topics of the checkpoints up to so many entries.
    pub entries: u64,
    words: Vec<u64>,
}

impl Sieve {
    pub fn new() -> Self {
        Self { entries: 0, words: vec![0; BITS / 64] }
    }

    pub fn insert(&mut self, topic: &[u8]) {
        self.words[bit(topic) / 64] |= 1 << (bit(topic) % 64);
    }

    pub fn may_have(&self, topic: &[u8]) -> bool {
        self.words[bit(topic) / 64] & 1 << (bit(topic) % 64) != 0
    }
}

fn bit(topic: &[u8]) -> usize {
    topic.first_chunk().map_or(0, |&start| u32::from_be_bytes(start) as usize >> (32 - BITS.ilog2()))
}
