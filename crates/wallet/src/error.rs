//! Why a wallet could not do what was asked.

use tallyline_service::ConfigError;

/// Why a wallet could not do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its key file cannot be read or made.
    #[error(transparent)]
    Key(#[from] ConfigError),
}
