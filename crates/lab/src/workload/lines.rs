//! Each payer's number line: how far it is funded, and how far it is spent.
//!
//! Only payers that have appeared take memory. An invalid payment claims the payer's next range but does not
//! use it up, so the next honest payment shows that it blocked nothing.

use foldhash::HashMap;

use super::{Kind, Row, Shard};

/// More than any built-in load can spend.
const AMPLE_LIMIT: u64 = 1 << 48;

/// A row with its place on the payer's line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    /// The row.
    pub row: Row,
    /// Its position in the whole load, over all shards.
    pub number: u64,
    /// Where its range starts.
    pub offset: u64,
    /// The payer's allowance.
    pub limit: u64,
    /// How many rows its payer had before it.
    pub earlier: u64,
}

#[derive(Clone, Copy)]
struct Line {
    limit: u64,
    spent: u64,
    rows: u64,
}

pub struct Lines {
    unseen: Line,
    by_payer: HashMap<u64, Line>,
}

impl Lines {
    /// Every payer has plenty.
    pub fn ample() -> Self {
        Self { unseen: Line { limit: AMPLE_LIMIT, spent: 0, rows: 0 }, by_payer: HashMap::default() }
    }

    /// Every payer has only what [`Self::fund`] gives it.
    pub fn exact() -> Self {
        Self { unseen: Line { limit: 0, spent: 0, rows: 0 }, by_payer: HashMap::default() }
    }

    /// Funds a row, unless it is an overdraft.
    pub fn fund(&mut self, row: &Row) -> Result<(), String> {
        let line = self.by_payer.entry(row.payer).or_insert(self.unseen);
        let overflow = || format!("the rows of payer {} add up to more than 64 bits hold", row.payer);
        line.limit = line.limit.checked_add(row.funds()).ok_or_else(overflow)?;
        Ok(())
    }

    /// Gives a range to each row of the shard.
    pub fn place(mut self, rows: impl Iterator<Item = Row>, shard: Shard) -> impl Iterator<Item = Order> {
        rows.zip(0..).filter(move |(row, _)| shard.holds(row.payer)).map(move |(row, number)| {
            let line = self.by_payer.entry(row.payer).or_insert(self.unseen);
            let offset = match row.kind {
                // As little beyond the limit as the amount allows, which is the hardest case to refuse.
                Kind::Overdraft => line.spent.max(line.limit.saturating_sub(row.amount - 1)),
                Kind::Forged => line.spent,
                _ => {
                    line.spent += row.amount;
                    line.spent - row.amount
                }
            };
            line.rows += 1;
            Order { row, number, offset, limit: line.limit, earlier: line.rows - 1 }
        })
    }
}
