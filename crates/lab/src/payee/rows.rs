//! Which rows of the load a reader has confirmed, since it may forget a payment and prove it again.

/// Some ten hours at the peak.
const MAX_ROWS: u64 = 1 << 32;

/// A bit for each row.
#[derive(Default)]
pub struct Rows(Vec<u64>);

impl Rows {
    /// Notes that a row is confirmed, and says whether it was before.
    pub fn mark(&mut self, row: u64) -> bool {
        let (word, bit) = ((row % MAX_ROWS / 64) as usize, 1 << (row % 64));
        self.0.resize(self.0.len().max(word + 1), 0);
        let before = self.0[word];
        self.0[word] |= bit;
        before & bit != 0
    }
}
