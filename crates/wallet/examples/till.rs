//! A merchant's till: Bob asks for a payment and waits for the outcome, on a network that `tallyline devnet --dir net` is
//! running. He trusts neither the payer nor the archives.
//!
//! ```sh
//! cargo run -p tallyline-wallet --example till -- net coffee-1
//! ```

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::Amount;
use tallyline_service::load_network;
use tallyline_wallet::{Mark, RequestState, Till, Wallet, WalletOptions};

const PRICE: Amount = Amount(350);

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [devnet, bill] = &arguments[..] else { return Err("usage: till DEVNET BILL".into()) };
    run(Path::new(devnet), bill).await
}

pub(crate) async fn run(devnet: &Path, bill: &str) -> Result<(), Box<dyn std::error::Error>> {
    let network = Arc::new(load_network(devnet.join("network.toml"))?);
    let (wallet, folder) = (devnet.join("wallets/bob"), devnet.join("wallets/bob/till"));
    let bob = Wallet::account_in(&wallet)?;

    // Bob's key pays back what comes late, twice or in the wrong amount.
    let mut till = Till::open(&folder, network.clone(), bob, Mark::START)?;
    let own = network.clone();
    till.pay_back_with(move || Wallet::open(wallet.clone(), own.clone(), WalletOptions::default()));

    // Kill this program anywhere and run it again: it is the same request, with the same outcome.
    let requests = till.requests();
    let request = requests.open(PRICE, bill, Duration::from_secs(300)).await?;
    println!("{}\nThe bill to pay is {:?}.", request.to_uri(&network), request.reference);
    if requests.outcome(request.reference).await? != RequestState::Paid {
        return Err(format!("{bill} has expired").into());
    }
    println!("{bill} is paid, and that is final");
    Ok(())
}
