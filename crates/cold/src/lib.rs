//! Cold storage: a folder or an S3 bucket that is large, slow, and trusted only to keep things.
//!
//! A file is stored there as pieces that are named by their hashes, so whoever holds its [`ColdFile`] reads just what was stored, or
//! an error. [`lay_out`] makes a local folder stand for such files at once, whatever their size. [`open`] then gives a disk that reads
//! them from cold storage while it fetches them.

mod objects;
mod pieces;
mod tiered;

pub use objects::{ColdStore, Object, is_a_bucket};
pub use pieces::{ColdFile, Hash, PIECES};
pub use tiered::{Files, is_cold, lay_out, open};
