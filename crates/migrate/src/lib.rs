//! The upgrade from format 1. `docs/operations.md` has the steps, and `docs/protocol.md` the rules.
//!
//! | What | How |
//! |---|---|
//! | A validator's or witness's [`log`], an [`archive`] | The nodes read the old files, so the folder only gets its number. |
//! | Statements | A [`Closing`] names the last one of format 1. |
//! | A [`Bank`] | Its journal and the closing give one opening order for each account. |
//! | A [`wallet()`], and [`tills`] | They are written anew, by the wallet's own code. |
//!
//! Each step can be killed and repeated. Whatever is replaced is kept, unchanged, in a folder named `format-1` beside it.

mod bank;
mod closing;
mod folders;
mod nodes;
mod overlay;
mod till;
mod wallet;

pub use bank::{Bank, Opened, Summary};
pub use closing::{ClosedLog, Closing};
pub use folders::lock;
pub use nodes::{archive, log};
pub use till::tills;
pub use wallet::wallet;
