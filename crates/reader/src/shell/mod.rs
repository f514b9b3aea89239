//! Sockets, tasks and clocks. Nothing here makes a decision of the protocol's.

mod archives;
mod checking;
mod links;
mod reader;
#[cfg(test)]
mod tests;

pub use archives::ArchiveSeals;
pub use links::Links;
pub use reader::Reader;
