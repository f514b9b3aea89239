//! The archive: a full reader with a disk. It is untrusted, so all that it serves can be verified.
//!
//! One payment's way through it:
//!
//! 1. `follow` drives the reader's follower, which yields each bundle and then the records that stamp it.
//! 2. `writer` appends them to the journal in `disk`, and counts each stamp in its bundle's `tally`.
//! 3. When a tally has a quorum, the writer journals an outcome. A bundle that lingers stays in the `review_queue`. A
//!    review gathers each payment's votes from every bundle (`known_payment`) and its rivals', and asks
//!    [`tallyline_protocol::Standing`]. What is still open goes to [`endings`], which has the validators vote until it ends.
//! 4. `query` reads statuses, proofs, histories and feeds back, and `http` and `links` serve them through the `frontend`.
//!
//! Any start may be from an old or empty disk. `recall` finds out what the archive may have forgotten, and asks each `peer`.
//! It may also fall behind at any time. `completeness` decides whether it may say that something is missing.
//!
//! Memory holds the index rows since the last checkpoint and a few bounded caches. It does not grow with history.
//! Old periods of the journal move to `cold` storage, with a copy of the index from which a new disk starts.

mod address;
mod background;
mod caches;
mod cold;
mod completeness;
mod config;
mod cursor;
mod dates;
mod disk;
pub mod endings;
mod error;
mod folder;
mod follow;
mod frontend;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod http;
mod known_payment;
mod links;
mod metrics;
mod newest_seals;
mod node;
mod origin;
mod peer;
mod query;
mod recall;
mod recent;
mod review_queue;
mod roll_call;
mod scrubber;
mod shares;
mod splits;
mod store;
mod tally;
mod turns;
mod undecided;
mod unheard;
mod writer;

pub use config::{
    Config, DEFAULT_CHECKPOINT_KIB, DEFAULT_LOCAL_PERIODS_MIB, DEFAULT_PERIOD_KIB, SkipLostHistory,
};
pub use error::Error;
pub use node::{run, threads};
