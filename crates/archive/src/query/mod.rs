//! Answering questions from the disk. Every call here may block.

mod announced;
mod branches;
mod context;
mod feed;
mod history;
mod judgement;
mod log;
pub(crate) mod missed;
mod parcels;
mod payer_rows;
mod proof;
mod request;
mod rivals;
mod settled;
mod survey;

pub(crate) use context::Contents;
pub(crate) use context::QueryContext;
pub(crate) use history::HistoryCursor;
