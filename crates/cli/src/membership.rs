//! The key by which a command that reads the whole log is known to a closed network.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use tallyline_protocol::{Network, SecretKey};
use tallyline_service::NodeKeys;
use tallyline_service::amendments::latest;

use crate::exit::Usage;

#[derive(Clone, Default, clap::Args)]
pub struct Membership {
    /// On a closed network, the key file of a listed auditor. Without one, payments'
    /// parties, amounts and references are not shown [default: $TALLYLINE_KEYS]
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
}

impl Membership {
    /// `network`, with the archives' amendments if it does not list this auditor, whom one may have added.
    pub async fn listing_in(&self, network: Arc<Network>) -> Arc<Network> {
        if self.identity(&network).is_ok() { network } else { latest(network).await }
    }

    /// The link key to show, if one was given. An open network needs none, but may have been closed since the file was written.
    pub fn identity(&self, network: &Network) -> Result<Option<SecretKey>> {
        let key = self.listed_key(network);
        if network.is_closed() { key } else { Ok(key.unwrap_or_default()) }
    }

    fn listed_key(&self, network: &Network) -> Result<Option<SecretKey>> {
        let given = || std::env::var_os("TALLYLINE_KEYS").filter(|it| !it.is_empty()).map(PathBuf::from);
        let Some(path) = self.keys.clone().or_else(given) else {
            return Ok(None);
        };
        let key = NodeKeys::load(&path)?.link;
        // A node's own key would do, but a second link with it takes the place of that node's.
        if network.file().auditors.iter().all(|auditor| auditor.link_key != key.public()) {
            let path = path.display();
            return Err(
                Usage(format!("the network file lists no auditor with the link key of {path}")).into()
            );
        }
        Ok(Some(key))
    }
}

/// The error for `what` a stranger cannot do.
pub fn needed_for(what: &str) -> anyhow::Error {
    Usage(format!("this network is closed, so {what} needs --keys, with the key file of a listed auditor"))
        .into()
}
