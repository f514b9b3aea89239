//! Cold storage: a folder or an S3 bucket that is large, slow, and trusted only to keep things.
//!
//! A file is stored there as pieces that are named by their hashes, so whoever holds its [`ColdFile`] reads just what was stored, or
//! an error. [`Catalogues`] keeps lists of those under their owner's key. A [`TieredDisk`] is a local folder that reads from cold storage
//! whichever stored files it lacks, and [`lay_out`] makes one stand for any number of files at once.
//!
//! Every use keeps four rules.
//!
//! - A place has an identity, and nothing is written or removed anywhere else.
//! - An object that is missing, wrong, failing or hanging is one case, [`InvalidData`](std::io::ErrorKind::InvalidData): use another copy.
//!   Any other error says that the whole place is out of reach. A slow call that makes progress is neither.
//! - Nothing counts as stored until it has been read back.
//! - A catalogue is removed only once newer ones that read back have all that it has.

mod bucket;
mod catalogues;
mod folder;
mod list;
mod objects;
mod pieces;
mod reader;
mod tiered;
mod waiting;

pub use catalogues::Catalogues;
pub use folder::MOUNTED;
pub use list::{Files, forget, is_cold, is_list_whole, lay_out, listed};
pub use objects::{ColdStore, Object, is_a_bucket};
pub use pieces::{ColdFile, Hash, PIECES};
pub use tiered::{TieredDisk, open};
pub use waiting::{GIVEN_UP, Stop, in_a_hurry};
