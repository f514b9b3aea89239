//! A wallet: Alice pays Bob for a coffee, on a network that `tallyline devnet --dir net` is running.
//!
//! ```sh
//! cargo run -p tallyline-wallet --example wallet -- net coffee-1
//! ```

use std::path::Path;
use std::sync::Arc;

use tallyline_protocol::{Amount, Reference};
use tallyline_service::load_network;
use tallyline_wallet::{Wallet, WalletOptions};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [devnet, bill] = &arguments[..] else { return Err("usage: wallet DEVNET BILL".into()) };
    run(Path::new(devnet), bill).await
}

pub(crate) async fn run(devnet: &Path, bill: &str) -> Result<(), Box<dyn std::error::Error>> {
    let network = Arc::new(load_network(devnet.join("network.toml"))?);
    let wallet = Wallet::open(devnet.join("wallets/alice"), network, WalletOptions::default()).await?;
    let bob = Wallet::account_in(devnet.join("wallets/bob"))?;

    // An app does this when the payer opens the scanner, so that the payment waits for no handshake.
    wallet.connect().await;

    // The reference names the bill. Kill this program anywhere and run it again: the bill is paid once.
    let bill = Reference::new(bill.as_bytes()).ok_or("a reference has at most 36 bytes")?;
    let paid = wallet.pay(bob, Amount(350), bill).await?;
    println!("payment {} is final; {} left to spend", paid.confirmation.id(), wallet.balance().spendable);
    Ok(())
}
