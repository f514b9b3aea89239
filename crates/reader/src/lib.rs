//! A full reader: it follows every validator's log and says what is final, trusting nobody.
//!
//! Two layers make the decisions, with no I/O:
//!
//! - A [`Follower`] takes each log strictly in sequence and fetches each bundle's body once.
//! - A [`View`] merges the votes by payment, and turns them into [`Event`]s.
//!
//! [`Core`] joins the two. [`Links`] connects a follower to real validators and archives, and [`Reader`] is all of it
//! running in a task:
//!
//! ```no_run
//! # async fn till(network: std::sync::Arc<tallyline_protocol::Network>) -> Result<(), tallyline_reader::ScratchError> {
//! use tallyline_reader::{Event, Options, Reader};
//!
//! let mut reader = Reader::start(network, Options::default());
//! loop {
//!     for event in reader.next().await? {
//!         if let Event::Confirmed(seen, _) = event {
//!             println!("{} is final", seen.id());
//!         }
//!     }
//! }
//! # }
//! ```

mod core;
mod event;
mod follow;
mod footprint;
mod line;
mod options;
mod resend;
mod shell;
mod timing;
mod token_bucket;
mod view;

pub use event::{Death, Event, Seen, Timing};
pub use follow::{Followed, Follower, Progress, Respondent};
pub use line::Line;
pub use options::{Begin, Options};
pub use resend::{Backoff, Resend};
pub use shell::{Links, Reader};
pub use view::{ScratchError, Status, View};

pub use self::core::Core;
