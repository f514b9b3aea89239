//! Cold storage: a folder or an S3 bucket that is large, slow, and trusted only to keep things.
//!
//! A file is stored there as pieces that are named by their hashes, so whoever holds its [`ColdFile`] reads just what was stored, or
//! an error. [`Catalogues`] keeps lists of those under their owner's key. A [`TieredDisk`] is a local folder that reads from cold storage
//! whichever stored files it lacks, and [`lay_out`] makes one stand for any number of files at once.

mod catalogues;
mod list;
mod objects;
mod pieces;
mod reader;
mod tiered;
mod waiting;

pub use catalogues::Catalogues;
pub use list::{Files, forget, is_cold, is_list_whole, lay_out};
pub use objects::{ColdStore, Object, is_a_bucket};
pub use pieces::{ColdFile, Hash, PIECES};
pub use tiered::{TieredDisk, open};
pub use waiting::{GIVEN_UP, Stop, in_a_hurry};
