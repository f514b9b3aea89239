//! What an archive keeps: a journal of everything it has learnt, and an index that is a function of the journal.
//!
//! Each body and each record is written once, to the journal. The index holds only addresses into it. Its
//! newest part is in memory and goes to disk, already sorted, at each checkpoint. A restart replays the journal
//! from the last checkpoint, and since applying an entry twice changes nothing, it does not matter how much of a
//! later checkpoint had reached the disk.

mod checkpoint;
mod entry;
mod index;
mod journal;
mod layer;
mod losses;
mod snapshot;
mod table;
#[cfg(test)]
mod tests;

pub(crate) use checkpoint::Checkpoint;
pub(crate) use entry::{Entry, Outcome, VoidReport};
pub(crate) use index::{Index, Stamped, account_tag};
#[cfg(any(test, feature = "drill"))]
pub(crate) use journal::header_of;
pub(crate) use journal::{Appender, Journal};
pub(crate) use table::Direction;
