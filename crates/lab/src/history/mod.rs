//! Histories: what the fleet and the readers saw, one JSON object a line, each file in its observer's order.

mod event;
mod manifest;
mod sample;
mod writer;

pub use event::{Event, LaterRound, Line, Stage};
pub use manifest::{Manifest, Outage};
pub use sample::{Sampler, prefix};
pub use writer::{Writer, unused_file};
