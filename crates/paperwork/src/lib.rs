//! What offices exchange: spreadsheets and ISO 20022 messages, and amounts and dates as people write them. It does no I/O.
//!
//! A [`Batch`] is read from a CSV file or a pain.001, and its [report] is written as CSV or a pain.002. An account's
//! [statement] is written as CSV or a camt.053.

pub mod amounts;
mod batch;
mod category;
mod cell_dates;
pub mod dates;
mod directory;
mod pain001;
mod repeats;
pub mod report;
pub mod sheet;
pub mod statement;
mod transfer;
pub mod xml;

pub use batch::{Batch, MAX_BYTES};
pub use category::Category;
pub use directory::Directory;
pub use repeats::{Earlier, Likeness, REPEAT_WINDOW, Repeats};
pub use transfer::{MAX_TRANSFERS, Transfer};

/// What is wrong with a file, as sentences that each name their row.
#[derive(Clone, Debug, Default, PartialEq, Eq, thiserror::Error)]
pub struct Faults {
    shown: Vec<String>,
    count: usize,
}

impl Faults {
    /// So many are enough to see what is wrong with a whole column.
    const MAX_SHOWN: usize = 20;

    /// Notes one more.
    pub fn add(&mut self, fault: impl std::fmt::Display) {
        self.count += 1;
        if self.shown.len() < Self::MAX_SHOWN {
            self.shown.push(fault.to_string());
        }
    }

    /// Notes one that is shown however many there are, since the user is asked to vouch for it.
    pub fn add_unabridged(&mut self, fault: impl std::fmt::Display) {
        self.count += 1;
        self.shown.push(fault.to_string());
    }

    /// Fails if there are any.
    pub fn check(self) -> Result<(), Self> {
        if self.count == 0 { Ok(()) } else { Err(self) }
    }
}

impl From<String> for Faults {
    fn from(fault: String) -> Self {
        Self { shown: vec![fault], count: 1 }
    }
}

impl std::fmt::Display for Faults {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.shown.join("\n"))?;
        match self.count - self.shown.len() {
            0 => Ok(()),
            more => write!(f, "\nand {more} more"),
        }
    }
}

/// Whether a word, in any case, is one of these names, which are in lower case and parted by spaces.
fn is_among(names: &str, word: &str) -> bool {
    names.split(' ').any(|name| name.chars().eq(word.chars().flat_map(char::to_lowercase)))
}

/// A user's text for a message: quoted, escaped, and cut short if it is long.
fn quoted(text: &str) -> String {
    let start: String = text.chars().take(100).collect();
    format!("{start:?}{}", if start.len() < text.len() { "…" } else { "" })
}
