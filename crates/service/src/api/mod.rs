//! The JSON that servers and their Rust clients share. None of it is to be believed before its proof is checked.

pub mod archive;
pub mod bank;
pub mod delivery;
pub mod gateway;
pub mod text;

pub use crate::client;

/// The content type of an encoded payment or a proof file, with no JSON around it.
pub const BINARY: &str = "application/octet-stream";
