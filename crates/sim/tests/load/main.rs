//! What payers see under load. `examples/load.rs` has the runs that are too long for a test.

mod crowding;
mod edges;
mod networks;
mod overload;
mod stalls;
