//! Telling from memory that a bill is new. Nearly every bill is, and asking the index costs more than signing does.

/// 8 MiB. With a million bills, one new bill in 70 must still be looked up.
const BITS: usize = 1 << 26;

/// One bit for each filed dossier, chosen by the dossier's first bytes.
pub(super) struct Sieve {
    /// It has the dossiers of the checkpoints up to so many entries.
    pub entries: u64,
    words: Vec<u64>,
}

impl Sieve {
    pub fn new() -> Self {
        Self { entries: 0, words: vec![0; BITS / 64] }
    }

    pub fn insert(&mut self, dossier: &[u8]) {
        self.words[bit(dossier) / 64] |= 1 << (bit(dossier) % 64);
    }

    pub fn may_have(&self, dossier: &[u8]) -> bool {
        self.words[bit(dossier) / 64] & 1 << (bit(dossier) % 64) != 0
    }
}

fn bit(dossier: &[u8]) -> usize {
    dossier.first_chunk().map_or(0, |&start| u32::from_be_bytes(start) as usize >> (32 - BITS.ilog2()))
}
