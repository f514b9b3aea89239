//! `tallyline pay`: pays from a wallet, and verifies the receipt.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use serde_json::json;
use tallyline_protocol::{Amount, PaymentId, Reference};
use tallyline_service::{Clock, SystemClock, write_atomic};
use tallyline_wallet::{Error, Fate, Wallet};

use crate::wallets::{Place, Sending};

/// Whoever has waited this long may soon press Ctrl-C, and pay again.
const LONG_WAIT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline pay --dir net --from alice --to bob --amount 100 --receipt paid.receipt
  tallyline pay --network network.toml --wallet mine --to tl1qqqj2q7x… --amount 250 --reference invoice-17

With --reference, running the same command again shows the same payment and never makes a second.")]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// The payee: an address such as tl1qqqj2q7x…, or the name of a devnet wallet
    #[arg(long)]
    to: String,
    /// How much, in minor units
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    amount: u64,
    /// What it is for, in at most 35 bytes. Everyone can read it
    #[arg(long, value_parser = reference)]
    reference: Option<Reference>,
    /// Write the receipt to this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    sending: Sending,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let (network, payee) = (args.place.network()?, args.place.account(&args.to)?);
    let wallet = args.place.open(&network, args.sending.options(&network)).await?;
    let (now, started) = (SystemClock.now(), Instant::now());
    let id = wallet.begin(payee, Amount(args.amount), args.reference.unwrap_or(Reference::EMPTY)).await?;
    let paid = tokio::select! {
        biased;
        never = warn_of_a_long_wait(id) => match never {},
        paid = wait(&wallet, id, args.sending.patience(), wallet.receipt(id)) => paid,
    };
    let paid = paid.map_err(|error| match error.downcast_ref() {
        Some(Error::Dead(_)) => anyhow!("payment {id} is dead: {error}"),
        _ => error,
    })?;
    let id = paid.confirmation.id();
    let (elapsed_ms, sway) = (started.elapsed().as_secs_f64() * 1e3, paid.confirmation.sway());
    let (votes, validators) = (paid.receipt.0.votes().count(), network.quorum().validators());
    if args.json {
        let (payer, payee, timestamp) =
            (wallet.account().to_string(), payee.to_string(), paid.confirmation.timestamp());
        let result = json!({
            "id": id, "state": "confirmed", "payer": payer, "payee": payee, "amount": args.amount, "votes": votes,
            "timestamp": timestamp, "min": sway.min, "max": sway.max, "elapsed_ms": elapsed_ms,
        });
        println!("{result}");
    } else {
        if paid.receipt.payment().terms.issued_at < now {
            println!("This bill already has its payment of {} to {}. It is final.", args.amount, args.to);
        } else {
            println!("Paid {} to {} in {elapsed_ms:.0} ms. It is final.", args.amount, args.to);
        }
        println!("  id     {id}\n  votes  {votes} of {validators}, verified");
    }
    if let Some(path) = &args.receipt {
        write_atomic(path, Fate::Paid(paid).proof().encode(&network)).with_context(|| {
            format!(
                "the payment is final, but {} was not written; use `tallyline wallet proof`",
                path.display()
            )
        })?;
    }
    Ok(())
}

/// Waits for a payment's end, and otherwise says how to go on without paying twice.
pub async fn wait<T>(
    wallet: &Wallet,
    id: PaymentId,
    patience: Duration,
    end: impl Future<Output = Result<T, Error>>,
) -> Result<T> {
    match tokio::time::timeout(patience, end).await {
        Ok(end) => Ok(end?),
        Err(_) => {
            let state = wallet.payment(id).context("the wallet has forgotten the payment")?.state;
            if state.is_settled() {
                bail!(
                    "the wallet was behind, and another payment may be for this bill; run the same command again"
                );
            }
            bail!("payment {id} is {state}. It is saved, and `tallyline wallet resume` sends it again")
        }
    }
}

async fn warn_of_a_long_wait(id: PaymentId) -> Infallible {
    tokio::time::sleep(LONG_WAIT).await;
    eprintln!(
        "No receipt yet. Payment {id} is saved, and Ctrl-C does not call it off: the wallet sends it again."
    );
    std::future::pending().await
}

pub fn reference(text: &str) -> Result<Reference, String> {
    Reference::new(text.as_bytes()).ok_or_else(|| format!("it is longer than {} bytes", Reference::MAX_BYTES))
}
