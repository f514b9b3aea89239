//! The append-only log that validators, witnesses, banks and wallets keep.
//!
//! A [`Log`] is a run of consecutively numbered records. Each has a small head and a large payload,
//! checksummed apart so that heads can be read without their payloads. It may also have an
//! attachment, which is read apart from both. The store knows nothing of what is in them.
//!
//! The promise: once [`Log::sync`] returns, every record appended before it survives any crash, and
//! after a crash the log is a prefix of what was appended. All I/O goes through [`Disk`], so that the
//! same code runs on a [`RealDisk`] and on a [`FaultyDisk`] that loses and tears writes.
//!
//! [`MirroredLog`] keeps a log in two folders. An [`Index`] holds ordered tables that are written in bulk, for an archive or
//! an audit. [`Tables`] puts a log in front of one, for a bank's books and a till's takings.
//!
//! ```
//! use std::sync::Arc;
//! use tallyline_store::{Log, FaultyDisk, Options};
//!
//! let disk = FaultyDisk::new();
//! let mut log = Log::open(Arc::new(disk.clone()), Options::default())?;
//! let number = log.append(b"seal", &[b"one body, ", b"another"])?;
//! log.sync()?;
//!
//! disk.crash(7);
//! let log = Log::open(Arc::new(disk), Options::default())?;
//! assert_eq!(log.reader().read(number)?.payload, "one body, another");
//! # Ok::<(), tallyline_store::Error>(())
//! ```

mod catalog;
pub mod copy_check;
mod disk;
#[cfg(feature = "drill")]
pub mod drill;
mod error;
mod faulty_disk;
mod folder;
mod format;
mod index;
mod log;
mod mirrored;
mod name;
mod os_errors;
mod pruner;
mod reader;
mod real_disk;
mod record;
mod recovery;
mod role;
mod scratch_disk;
mod segment;
mod start;
mod tables;
mod watermark;

pub use disk::{Disk, File, Whereabouts};
pub use error::{Error, Result};
pub use faulty_disk::{FaultyDisk, Snapshot};
pub use folder::{FolderLock, create_folder_durably};
pub use format::{DataFolder, FORMAT};
pub use index::{Direction, Index, Load, TablesError, View};
pub use log::{Log, Options};
pub use mirrored::{MirrorError, MirroredLog, MirroredReader, Pair, Scan};
pub use os_errors::with_a_descriptor;
pub use pruner::Pruner;
pub use reader::LogReader;
pub use real_disk::RealDisk;
pub use record::{MAX_HEAD_BYTES, MAX_PAYLOAD_BYTES, Record};
pub use scratch_disk::ScratchDisk;
pub use tables::{Batch, Layout, Tables};
pub use watermark::Watermark;
