//! Running a wallet's till, for the commands that need one.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tallyline_passes::Passes;
use tallyline_protocol::{Account, Applicant, Network, PROMISED};
use tallyline_service::amendments::Amendments;
use tallyline_wallet::{
    Error, Identity, Mark, PASS_FILE, POLL, Requests, Terminal, Till, Wallet, WalletOptions,
};

use crate::wallets::{LOCK_WAIT, WalletLocation};

/// Long enough for a bank to credit a payment, and for its pay-back to be confirmed.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(5);

/// How often a server renews its allowance, which its bank may have revoked.
const ALLOWANCE_EVERY: Duration = Duration::from_secs(300);

pub const CUT_OFF: &str = "The till can reach no archive and no delivery node that will serve it. It hears of a payment only if the payer hands over the receipt (`tallyline wallet accept`).";

/// The till's requests, which need no till to be running. They open the wallet beside it when they need it.
pub fn requests(location: &WalletLocation, network: &Arc<Network>) -> Result<Requests> {
    let requests = Requests::new(location.till(), network.clone(), account(location)?);
    introduce(&requests, location)?;
    let (folder, network) = (location.folder(), network.clone());
    match Terminal::load(&folder)? {
        Some(terminal) => requests.use_terminal(&terminal)?,
        None => requests.use_wallet(move || open_wallet(folder.clone(), network.clone())),
    }
    Ok(requests)
}

/// Gives a till what it would otherwise open the wallet for, which another command may be using.
fn introduce(requests: &Requests, location: &WalletLocation) -> Result<()> {
    requests.use_applicant(applicant(location)?);
    if Terminal::load(&location.folder())?.is_none() {
        requests.use_key(&Identity::load(&location.folder()).map_err(Error::from)?.key);
    }
    Ok(())
}

/// The account of a wallet's folder, or of a terminal's.
pub fn account(location: &WalletLocation) -> Result<Account> {
    Ok(applicant(location)?.account())
}

/// The passes of that account, for a command that opens neither its wallet nor its till.
pub fn passes(location: &WalletLocation, network: &Arc<Network>) -> Result<Passes> {
    let passes =
        Passes::of_account(network.clone(), applicant(location)?, Some(location.folder().join(PASS_FILE)));
    Ok(passes.shunning_removed(Amendments::open(network, &location.folder())))
}

fn applicant(location: &WalletLocation) -> Result<Applicant> {
    if let Some(terminal) = Terminal::load(&location.folder())? {
        return Ok(terminal.applicant());
    }
    let identity = Identity::load(&location.folder()).map_err(Error::from)?;
    Ok(Applicant::of_signer(identity.account(), &identity.key))
}

/// What must wait is tried again later, and meanwhile other commands can use the wallet.
async fn open_wallet(folder: PathBuf, network: Arc<Network>) -> Result<Wallet, Error> {
    Wallet::open(folder, network, WalletOptions { patience: LOCK_WAIT / 2, ..WalletOptions::default() }).await
}

/// Opens the till, which pays back from the wallet beside it, unless it is a terminal. It waits until `deadline` for another process to close it.
pub async fn open(
    location: &WalletLocation,
    network: &Arc<Network>,
    start: Mark,
    deadline: Option<Instant>,
) -> Result<Till> {
    open_with(location, network, start, deadline, None).await
}

/// The same for a command that may have the wallet open already.
pub async fn open_with(
    location: &WalletLocation,
    network: &Arc<Network>,
    start: Mark,
    deadline: Option<Instant>,
    wallet: Option<Wallet>,
) -> Result<Till> {
    let (folder, network) = (location.folder(), network.clone());
    let account = account(location)?;
    let mut till = loop {
        match Till::open(location.till(), network.clone(), account, start) {
            Err(Error::InUse(_)) if deadline.is_none_or(|deadline| Instant::now() < deadline) => {
                tokio::time::sleep(POLL).await;
            }
            opened => break opened?,
        }
    };
    introduce(till.requests(), location)?;
    match (Terminal::load(&folder)?, wallet) {
        (Some(terminal), _) => till.requests().use_terminal(&terminal)?,
        (None, Some(wallet)) => till.pay_back_with(move || std::future::ready(Ok(wallet.clone()))),
        (None, None) => till.pay_back_with(move || open_wallet(folder.clone(), network.clone())),
    }
    Ok(till)
}

/// Gives the till's pay-backs a moment to finish before the command exits.
pub async fn close(till: Till) {
    if tokio::time::timeout(FORWARDING_TIMEOUT, till.paid_back()).await.is_err() {
        eprintln!("Some pay-backs are not finished. The till goes on with them when it next runs.");
    }
}

/// Says on stderr whenever the till loses its last source of receipts, or finds one again.
pub fn report_archives(till: &Till) -> impl Future<Output = Infallible> + use<> {
    let mut reachable = till.reachable_sources();
    async move {
        while reachable.wait_for(|&count| count == 0).await.is_ok() {
            eprintln!("{CUT_OFF}");
            if reachable.wait_for(|&count| count > 0).await.is_ok() {
                eprintln!("The till has reached an archive or a delivery node.");
            }
        }
        std::future::pending().await
    }
}

/// Gets an allowance, without which no sale can be given up while the bank is down. It asks once. The future that it
/// returns tries again, and renews the allowance.
pub async fn keep_an_allowance(wallet: Wallet) -> impl Future<Output = Infallible> {
    let mut has_one = wallet.ask_bank().await.is_ok();
    async move {
        let mut pause = PROMISED;
        loop {
            pause = if has_one { ALLOWANCE_EVERY } else { ALLOWANCE_EVERY.min(2 * pause) };
            tokio::time::sleep(pause).await;
            has_one = wallet.ask_bank().await.is_ok();
        }
    }
}
