//! The log that anyone can rebuild, and the statements that settle it.
//!
//! 1. A [`Source`] offers validators' records and bundles' bodies. Nothing that it says is believed.
//! 2. [`Export::extend`] copies them from the [`Validators`], an [`Archive`] or another export into a folder.
//! 3. A [`Cut`] fixes how much of each validator's log counts.
//! 4. [`Log::at`] checks every signature and chain under the cut, and works out what became of each payment.
//! 5. [`settle`] turns a series of cuts into chained [`Statement`]s, and [`recheck`] recomputes them.
//!
//! Steps 3 to 5 are pure functions. They share no code with the streaming reader, so each checks the other.

mod chain;
mod cut;
mod error;
mod export;
pub mod json;
pub mod listing;
mod log;
mod progress;
mod remote;
mod source;
mod statement;

pub use cut::Cut;
pub use error::{Error, Fault, Flaw};
pub use export::{Export, Goal};
pub use log::{Entry, Log, State};
pub use progress::Progress;
pub use remote::{Archive, Validators};
pub use source::{Records, Source, Wanted};
pub use statement::{Position, Settlement, Statement, recheck, settle, settle_asking};
