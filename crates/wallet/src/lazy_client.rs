//! An HTTP client that is made at first use, and on another thread, since it reads all the system's certificates.

use tallyline_service::client::{self, CallError};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

#[derive(Debug)]
pub(crate) struct LazyClient(OnceCell<reqwest::Client>, fn() -> Result<reqwest::Client, CallError>);

impl Default for LazyClient {
    fn default() -> Self {
        Self::of(client::new)
    }
}

impl LazyClient {
    pub fn of(make: fn() -> Result<reqwest::Client, CallError>) -> Self {
        Self(OnceCell::new(), make)
    }

    pub async fn try_get(&self) -> Result<&reqwest::Client, CallError> {
        let make = async || match spawn_blocking(self.1).await {
            // The runtime is shutting down.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            made => made.expect("making a client does not panic"),
        };
        self.0.get_or_try_init(make).await
    }

    /// Tries until it has one.
    pub async fn get(&self) -> &reqwest::Client {
        loop {
            match self.try_get().await {
                Ok(client) => return client,
                Err(error) => tracing::warn!(%error, "no HTTP client can be made"),
            }
            tokio::time::sleep(tallyline_protocol::PROMISED).await;
        }
    }
}
