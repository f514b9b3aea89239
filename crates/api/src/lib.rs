//! The JSON that servers and their Rust clients share. None of it is to be believed before its proof is checked.
//!
//! [`archives`] puts one question to all the archives, and [`delivery`] also has the client that reads and checks a stream of pages.

pub mod archive;
pub mod archives;
pub mod bank;
pub mod delivery;
pub mod gateway;
pub mod text;

/// The content type of an encoded payment or a proof file, with no JSON around it.
pub const BINARY: &str = "application/octet-stream";
