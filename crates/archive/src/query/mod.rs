//! Answering questions from the disk. Every call here may block.

mod feed;
mod history;
mod inquiry;
mod log;
mod proof;

pub(crate) use inquiry::Inquiry;
use inquiry::Parcel;
