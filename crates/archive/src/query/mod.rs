//! Answering questions from the disk. Every call here may block.

mod feed;
mod history;
mod inquiry;
mod judgement;
mod log;
pub(crate) mod missed;
mod proof;

pub(crate) use inquiry::Inquiry;
pub(crate) use inquiry::Parcel;
pub(crate) use judgement::Judgement;
