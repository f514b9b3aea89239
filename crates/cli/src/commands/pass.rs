//! `tallyline pass`: a pass for the explorer, or for another program.

use anyhow::{Context, Result};
use serde_json::json;
use tallyline_passes::Passes;
use tallyline_service::client;

use crate::exit::Usage;
use crate::membership::Membership;
use crate::wallets::WalletLocation;

#[derive(clap::Args)]
#[command(mut_arg("network", |arg| arg.requires(clap::builder::Resettable::Reset)))]
#[command(after_help = "Examples:
  tallyline pass --dir net --name bob
  tallyline pass --network network.toml --keys auditor.key

A closed network shows an account's payments only to whoever has its pass. Wallets and tills get their own; this prints one
to paste into the explorer, or to send as `Authorization: Bearer`. It cannot spend. An account's lasts 28 days, or until the
bank changes the account's key, state or daily limit. An auditor's shows every account, and lasts 2 days.")]
pub struct Args {
    #[command(flatten)]
    location: WalletLocation,
    #[command(flatten)]
    membership: Membership,
    /// Print it as JSON, with its expiry
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let network = args.location.network()?;
    let passes = if args.location.names_a_wallet() {
        crate::tills::passes(&args.location, &network)?
    } else {
        let network = args.membership.listing_in(network).await;
        let key = args.membership.identity(&network)?;
        Passes::of_member(
            network,
            key.ok_or(Usage("give --wallet, or on a closed network an auditor's --keys".into()))?,
        )
    };
    let pass =
        passes.issue(&client::new()?).await.context("the bank gave no pass")?.expect("it has a holder");
    if args.json {
        println!("{}", json!({"pass": pass.to_text(), "expires_at": pass.expires_at}));
    } else {
        println!("{}", pass.to_text());
    }
    Ok(())
}
