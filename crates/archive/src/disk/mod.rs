//! What an archive keeps: a journal of everything it has learnt, and an index that is a function of the journal.
//!
//! Each body and each record is written once, to the journal. The index holds only addresses into it. Its
//! newest part is in memory and goes to disk, already sorted, at each checkpoint. A restart replays the journal
//! from the last checkpoint. The journal's older files are packed into periods, which never change.

mod checkpoint;
mod damage;
mod entry;
mod frame;
mod index;
mod journal;
mod layer;
mod logs;
mod losses;
mod period;
mod search;
pub(crate) mod summary;
mod table;
#[cfg(test)]
mod tests;

pub(crate) use checkpoint::Checkpoint;
pub(crate) use damage::Damage;
pub(crate) use entry::{Entry, Outcome, VoidReport};
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) use frame::header_of;
#[cfg(test)]
pub(crate) use index::COPIES_WALKED;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) use index::TABLES;
pub(crate) use index::{Index, Name, Payments, Stamped, account_tag, id_tag, line_tag, search_tag};
pub(crate) use journal::{Appender, Journal, PeriodFile};
pub(crate) use search::Search;
pub(crate) use table::Table;
pub(crate) use tallyline_store::Direction;
