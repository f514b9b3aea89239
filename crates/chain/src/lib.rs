//! A validator's log as it and its witness both keep it, and what the two say to each other.
//!
//! The log is *unsigned*. A seal may be signed only once both copies hold it, so its signature cannot be
//! among the bytes that they write. Ed25519 is deterministic, so the validator signs again whenever it
//! serves an old seal, and a stolen or stale copy of the log can convict nobody.
//!
//! The two copies are the same, bodies included. So whatever proves a vote is on two disks before the vote is given.

mod abridged;
mod account_key;
mod cast;
mod chain;
mod entry;
mod error;
mod extent;
mod history;
mod message;
mod owner;
mod patches;
mod payload;
mod scrubber;

pub use abridged::Abridged;
pub use account_key::{AccountKey, Salt};
pub use cast::{Cast, Kept, LaterVote, Yes};
pub use chain::Chain;
pub use entry::{Entry, EntryHash, Head};
pub use error::Error;
pub use extent::Extent;
pub use history::{History, Pruner};
pub use message::{FromWitness, MAX_FRAME_BYTES, MAX_UNSIGNED, ToWitness, WitnessStatus};
pub use payload::{Payload, precedes_every_vote};
pub use scrubber::Scrubber;
