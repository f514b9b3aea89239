//! What every Tallyline node shares: its config and key files, the clock, logs, metrics, a clean stop, and HTTP.
//!
//! Nothing here makes a decision of the protocol's.

pub mod amendments;
pub mod api;
pub mod archives;
pub mod client;
mod clock;
pub mod config;
mod descriptors;
pub mod doors;
mod file;
pub mod http;
mod keys;
pub mod logging;
mod monitor;
mod network_file;
mod own_thread;
mod passes;
mod pulse;
mod shutdown;

pub use clock::{Clock, SystemClock};
pub use config::{ConfigError, NodeConfig};
pub use descriptors::raise_descriptor_limit;
pub use file::{create_private, write_atomic, write_private};
pub use http::{HttpConfig, Problem};
pub use keys::{NodeKeys, read_private};
pub use monitor::{Monitor, VERSION, VERSION_HEADER};
pub use network_file::load_network;
pub use own_thread::OwnThread;
pub use passes::Passes;
pub use pulse::Pulse;
pub use shutdown::Shutdown;
