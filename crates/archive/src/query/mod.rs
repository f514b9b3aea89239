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
mod proof;
mod request;
mod settled;
mod survey;

pub(crate) use announced::Announcements;
pub(crate) use context::Contents;
pub(crate) use context::QueryContext;
pub(crate) use history::HistoryCursor;
pub(crate) use judgement::Judgement;
pub(crate) use parcels::Certificates;
pub(crate) use survey::KnownConfirmed;
