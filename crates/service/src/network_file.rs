//! Loading a network file.

use std::path::Path;

use tallyline_protocol::Network;

use crate::amendments::learn_keys_on_demand;
use crate::config::{ConfigError, read};

/// Reads and checks a network file. The network [learns](learn_keys_on_demand) any later key that it meets.
pub fn load_network(path: impl AsRef<Path>) -> Result<Network, ConfigError> {
    let path = path.as_ref();
    let network = Network::from_toml(&read(path)?).map_err(|error| ConfigError::new(path, error))?;
    learn_keys_on_demand(&network, None);
    Ok(network)
}
