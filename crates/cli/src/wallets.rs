//! The options that every command with a wallet shares.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tallyline_protocol::{Account, Network};
use tallyline_service::load_network;
use tallyline_wallet::{Error, Paid, Pending, Route, Wallet, WalletOptions};

use crate::exit::Usage;

pub const DEFAULT_TIMEOUT_S: u64 = 30;
/// However short the time-out, a bank and the archives get this long to answer.
const SIGNING_WAIT: Duration = Duration::from_secs(7);
/// How long to wait for another command to close a wallet or a till. That is time for several payments.
pub const LOCK_WAIT: Duration = Duration::from_secs(10);

/// Which wallet, on which network.
#[derive(clap::Args)]
pub struct WalletLocation {
    /// A devnet's folder
    #[arg(long, requires = "from", required_unless_present = "network", conflicts_with_all = ["network", "wallet"])]
    dir: Option<PathBuf>,
    /// The name of one of its wallets, such as alice
    #[arg(long, visible_alias = "name", requires = "dir", value_name = "NAME")]
    from: Option<String>,
    /// Outside a devnet: the network file
    #[arg(long, requires = "wallet")]
    network: Option<PathBuf>,
    /// Outside a devnet: the wallet's folder
    #[arg(long, requires = "network")]
    wallet: Option<PathBuf>,
}

/// How payments are sent.
#[derive(clap::Args)]
pub struct RouteArgs {
    /// Talk to the validators directly, with no gateway
    // Gain: it pays even if every gateway lies. Its gain in time was not measured; without it, a `pay` that finds every
    // gateway down turns to the validators by itself, and took 465 ms. Off because it dials every validator, shows them all
    // the payer's address, and competes for their seats for strangers. Turn it on when gateways answer but confirm nothing.
    // See journal/bugs/Z5-hung-gateways.md.
    #[arg(long)]
    direct: bool,
    /// How long to wait for earlier payments to end, and then for a receipt. A payment that is signed stays saved after that
    /// [default: 30, and that much beyond --within-s, or beyond reading what another device has paid]
    #[arg(long)]
    timeout_s: Option<u64>,
}

impl WalletLocation {
    pub fn network(&self) -> Result<Arc<Network>> {
        let path = self.dir.as_ref().map(|dir| dir.join("network.toml")).or(self.network.clone());
        Ok(Arc::new(load_network(path.expect("clap requires one or the other"))?))
    }

    pub fn names_a_wallet(&self) -> bool {
        self.from.is_some() || self.wallet.is_some()
    }

    pub fn folder(&self) -> PathBuf {
        let named = self.from.as_ref().and_then(|name| self.devnet_wallet(name));
        named.or(self.wallet.clone()).expect("clap requires one or the other")
    }

    pub fn till(&self) -> PathBuf {
        self.folder().join("till")
    }

    /// The account that `text` spells out, or that of the devnet wallet so named.
    pub fn account(&self, text: &str) -> Result<Account> {
        let named = || Wallet::account_in(self.devnet_wallet(text)?).ok();
        text.parse().or_else(|error| {
            let hint = if self.dir.is_some() { " or a devnet wallet" } else { "" };
            named().ok_or_else(|| Usage(format!("`{text}` is not an address{hint}: {error}")).into())
        })
    }

    pub async fn open(&self, network: &Arc<Network>, options: WalletOptions) -> Result<Wallet> {
        // A key file that cannot be used is bad usage, and only its own error type says so.
        let account = tallyline_wallet::Identity::load(&self.folder())?.account();
        crate::hosts::look_up_for_wallet(network, account.bank).await;
        let deadline = Instant::now() + LOCK_WAIT;
        loop {
            match Wallet::open(self.folder(), network.clone(), options.clone()).await {
                Err(Error::InUse(_)) if Instant::now() < deadline => {}
                opened => return Ok(opened?),
            }
        }
    }

    fn devnet_wallet(&self, name: &str) -> Option<PathBuf> {
        self.dir.as_ref().map(|dir| dir.join("wallets").join(name))
    }
}

impl RouteArgs {
    pub fn options(&self, network: &Arc<Network>) -> WalletOptions {
        let routes = self.direct.then(|| Route::direct(network.clone())).into_iter().collect();
        WalletOptions { routes, patience: self.patience(), ..WalletOptions::default() }
    }

    pub fn patience(&self) -> Duration {
        self.patience_beyond(Duration::ZERO)
    }

    /// Waits for a bill whose deadline is this far away. Only a time-out that was asked for cuts the reading of a long history short.
    pub async fn wait_for(&self, pending: &Pending, deadline: Duration) -> Result<Paid, Error> {
        let patience = self.patience_beyond(deadline);
        if self.timeout_s.is_none() {
            return pending.paid_unless_stalled(patience).await;
        }
        let signed =
            tokio::time::timeout(patience.max(SIGNING_WAIT), pending.signed()).await.ok().transpose()?;
        pending.paid_within(signed.map_or(Duration::ZERO, |_| patience)).await
    }

    /// By default it outlasts a deadline that is this far away.
    pub fn patience_beyond(&self, deadline: Duration) -> Duration {
        self.timeout_s.map_or(deadline + Duration::from_secs(DEFAULT_TIMEOUT_S), Duration::from_secs)
    }
}
