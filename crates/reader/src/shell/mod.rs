//! Sockets, tasks and clocks. Nothing here makes a decision of the protocol's.

mod archive_links;
mod checking;
mod dialer;
mod inbox;
mod links;
mod outbox;
mod reader;

pub use links::Links;
pub use reader::Reader;
