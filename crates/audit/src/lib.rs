//! The log that anyone can rebuild, and the statements that settle it.
//!
//! 1. A [`Source`] offers validators' records and bundles' bodies. Nothing that it says is believed.
//! 2. [`Export::extend`] copies them from the [`Validators`], an [`Archive`] or another export into a folder.
//! 3. A [`Cut`] fixes how much of each validator's log counts.
//! 4. [`Log::at`] checks every signature and chain under the cut, and works out what became of each payment.
//!    [`Log::since`] does so for what came after an [`AuditedCut`].
//! 5. [`Books`] turn a series of cuts into chained [`Statement`]s, or recheck them, one after another.
//!
//! Steps 3 to 5 are pure functions. They share only the rules of `tallyline_protocol` with the streaming reader, so each
//! checks how the other finds votes.
//! No step holds the history in memory: it is sorted in temporary files, and indexed on disk.

mod books;
mod chain;
mod cut;
mod cut_off;
mod error;
mod export;
mod index;
pub mod json;
pub mod listing;
mod log;
mod progress;
mod remote;
mod saved_cut;
mod scratch;
mod source;
mod statement;
mod votes;

pub use books::{Books, Inquiry, LeftOver, Settlement};
pub use cut::{Cut, Hole};
pub use cut_off::CutOff;
pub use error::{Error, Fault, Flaw};
pub use export::{Export, Goal};
pub use log::{Entry, Log, PublicEntry, PublicLog};
pub use progress::Progress;
pub use remote::{Archive, Caller, Validators};
pub use saved_cut::{AuditedCut, SavedCut};
pub use scratch::{Item, Sorted, Sorter};
pub use source::{Records, Source, Wanted};
pub use statement::{Position, Statement};
pub use tallyline_paperwork::Category;
