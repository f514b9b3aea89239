//! A merchant's till: Bob waits until a bill is paid, on a network that `tallyline devnet --dir net` is
//! running. He trusts neither the payer nor the archives, and needs no secret key.
//!
//! ```sh
//! cargo run -p tallyline-wallet --example till -- net coffee-1
//! ```

use std::path::Path;
use std::sync::Arc;

use tallyline_protocol::Amount;
use tallyline_service::load_network;
use tallyline_wallet::{Mark, Till, Wallet};

const PRICE: Amount = Amount(350);

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [devnet, bill] = &arguments[..] else { return Err("usage: till DEVNET BILL".into()) };
    run(Path::new(devnet), bill).await
}

pub(crate) async fn run(devnet: &Path, bill: &str) -> Result<(), Box<dyn std::error::Error>> {
    let network = Arc::new(load_network(devnet.join("network.toml"))?);
    let bob = Wallet::account_in(devnet.join("wallets/bob"))?;

    // A real till saves each taking's mark with the sale, and opens at the last one.
    let mut till = Till::open(devnet.join("wallets/bob/till"), network, bob, Mark::START)?;
    loop {
        let taking = till.next().await?;
        let terms = taking.paid.receipt.payment().terms;
        if terms.reference.as_bytes() == bill.as_bytes() && terms.amount >= PRICE {
            println!("{bill} is paid by {}, and that is final", taking.paid.confirmation.id());
            return Ok(());
        }
    }
}
