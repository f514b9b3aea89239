//! What every Tallyline node shares: its config and key files, the clock, logs, metrics, a clean stop, and HTTP.
//!
//! The [`amendments`] are here too, since every process that [loads a network file](load_network) must learn the keys that they add.

pub mod amendments;
pub mod client;
mod clock;
pub mod config;
mod descriptors;
pub mod doors;
mod file;
mod handover_file;
pub mod http;
mod keys;
pub mod logging;
mod monitor;
mod network_file;
mod own_thread;
mod pulse;
mod shutdown;

pub use clock::{Clock, SystemClock};
pub use config::{ConfigError, NodeConfig};
pub use descriptors::raise_descriptor_limit;
pub use file::{create_private, write_atomic, write_private};
pub use handover_file::HandoverFile;
pub use http::{HttpConfig, Problem};
pub use keys::{NodeKeys, read_private};
pub use monitor::{Monitor, VERSION, VERSION_HEADER};
pub use network_file::load_network;
pub use own_thread::OwnThread;
pub use pulse::Pulse;
pub use shutdown::Shutdown;
