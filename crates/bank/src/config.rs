//! A bank's config file.

use std::path::PathBuf;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Amount};
use tallyline_service::{HttpConfig, NodeConfig};

/// All that a bank's service is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The bank's key file. Its signing key says which bank this is.
    pub keys: PathBuf,
    /// The folder of the ledger.
    pub data: PathBuf,
    /// A folder on another disk for a second copy of the journal of deposits, credits and releases. It is required.
    /// Either folder can then be lost or rolled back, and no limit falls.
    pub mirror: PathBuf,
    /// A file, private to its owner, with the bearer token that opens accounts and takes deposits.
    pub operator_token: PathBuf,
    /// Where the API is served.
    pub http: HttpConfig,
    /// Whether to pay back what is sent to an account that is not open. Otherwise it waits for the account.
    #[serde(default = "yes")]
    pub pay_back: bool,
    /// Accounts to open and fund, once each, however often the bank starts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub opening_deposits: Vec<OpeningDeposit>,
}

/// An account's first money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct OpeningDeposit {
    /// An account at this bank.
    #[schemars(with = "String")]
    pub account: Account,
    /// What it starts with.
    #[schemars(with = "u64")]
    pub amount: Amount,
}

fn yes() -> bool {
    true
}

impl NodeConfig for Config {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.network, &mut self.keys, &mut self.data, &mut self.mirror, &mut self.operator_token]
            .into_iter()
            .chain(self.http.paths())
    }
}
