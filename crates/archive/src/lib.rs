//! The archive: a full reader with a disk. It is untrusted, so all that it serves can be verified.
//!
//! One payment's way through it:
//!
//! 1. `follow` drives the reader's follower, which yields each bundle and then the records that stamp it.
//! 2. `writer` appends them to the journal in `disk`, and counts each stamp in its bundle's `tally`.
//! 3. When a tally has a quorum, the writer journals an outcome. A bundle that lingers stays on the `docket`, and
//!    each of its payments is judged from its `dossier`: its votes in every bundle, and its rivals'.
//! 4. `query` reads statuses, proofs, histories and feeds back, and `http` and `links` serve them.
//!
//! Memory holds the index rows since the last checkpoint and a few bounded caches. It does not grow with history.

mod address;
mod background;
mod config;
mod cursor;
mod desk;
mod disk;
mod docket;
mod dossier;
#[cfg(any(test, feature = "drill"))]
pub mod drill;
mod error;
mod folder;
mod follow;
mod holdings;
mod http;
mod links;
mod node;
mod query;
mod recent;
mod splits;
mod summary;
mod tally;
mod vitals;
mod writer;

pub use config::{Config, DEFAULT_CHECKPOINT_KIB};
pub use error::Error;
pub use node::{THREADS, run};
