//! The JSON that servers and their Rust clients share. None of it is to be believed before its proof is checked.

pub mod archive;
pub mod bank;
pub mod client;
pub mod gateway;
pub mod text;
