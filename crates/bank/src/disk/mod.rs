//! What a bank keeps on its two disks: the journal on both, and on one the books that follow from it.

mod database;
mod devices;
mod journal;
mod sieve;
#[cfg(test)]
mod tests;

pub use database::Database;
pub use devices::{share_a_disk, watch_room};
pub use journal::{Journal, JournalReader, Place};
