//! `tallyline request`: opens a payment request at a till, and tells how it ends.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qrcode::QrCode;
use qrcode::render::{svg, unicode};
use serde_json::json;
use tallyline_protocol::{Amount, Network, PaymentRequest, Reference};
use tallyline_service::{Clock, SystemClock, write_atomic};
use tallyline_wallet::{Error, Inquirer, Mark, RequestState, Till};

use super::pay::{explain, reference};
use crate::exit::Usage;
use crate::tills;
use crate::wallets::WalletLocation;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline request --dir net --name bob --amount 1250 --reference order-17 --wait && ship
  tallyline request --dir net --name bob --amount 1250 --reference order-18 --json

A request ends once and for good: `paid`, if the till saved a payment of the right amount before the expiry, or else `expired`.
Running the same command again opens nothing new, and shows the `state`.

The till hears of payments only while it runs, in `request --wait` or in `wallet watch`. It then also pays back, once, each
payment that names a request but comes late, twice or in the wrong amount.")]
pub struct Args {
    #[command(flatten)]
    location: WalletLocation,
    /// How much, in minor units
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    amount: u64,
    /// What it is for, in at most 36 bytes, such as a UUID. Use each once. Everyone can read it
    #[arg(long, value_parser = reference)]
    reference: Reference,
    /// How long it can be paid for
    #[arg(long, default_value_t = 300)]
    expires_in_s: u32,
    /// Wait for the outcome, and run the till if nothing else does. Exits with 0 only if the request is paid
    #[arg(long)]
    wait: bool,
    /// Write the QR code to this file, as SVG
    #[arg(long, value_name = "FILE")]
    qr: Option<PathBuf>,
    /// Print the request as JSON, and again when --wait has its outcome
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let network = args.location.network()?;
    let requests = tills::requests(&args.location, &network)?;
    let expires_in = Duration::from_secs(args.expires_in_s.into());
    let request = match requests.open(Amount(args.amount), args.reference, expires_in).await {
        Err(Error::Request(_)) => {
            return Err(Usage("a request's reference cannot be empty".to_owned()).into());
        }
        request => request.map_err(|error| explain(&network, error))?,
    };
    let code = QrCode::new(request.to_uri(&network))?;
    if let Some(path) = &args.qr {
        write_atomic(path, code.render::<svg::Color>().build())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let state = match requests.state(args.reference).await {
        // It is from a backup, and the wait will tell.
        Err(Error::Archive(_)) if args.wait => RequestState::Open,
        state => state?,
    };
    if state == RequestState::Open && !args.json {
        // Black on white, whatever the terminal's own colours are.
        let picture = code.render::<unicode::Dense1x2>().build();
        picture.lines().for_each(|line| println!("\x1b[30;107m{line}\x1b[0m"));
    }
    show(&args, &network, &request, state);
    let outcome = match (state, args.wait) {
        (RequestState::Open, true) => {
            let mut till = None;
            let outcome = tokio::select! {
                outcome = requests.outcome(args.reference) => outcome?,
                Err(error) = run_till(&args.location, &network, &mut till) => return Err(error),
            };
            show(&args, &network, &request, outcome);
            if let Some(till) = till {
                tills::close(till).await;
            }
            outcome
        }
        (RequestState::Open, false) => {
            eprintln!(
                "It can be paid only while the till runs: keep `tallyline wallet watch` running, or add --wait."
            );
            warn_if_cut_off(&network).await;
            state
        }
        _ => state,
    };
    if args.wait && outcome == RequestState::Expired {
        bail!("the request has expired; the till pays back whatever still comes for it, when it next runs");
    }
    Ok(())
}

/// Takes over whenever no other process has the till open.
async fn run_till(
    location: &WalletLocation,
    network: &Arc<Network>,
    till: &mut Option<Till>,
) -> Result<Infallible> {
    let meanwhile = async {
        warn_if_cut_off(network).await;
        std::future::pending::<Infallible>().await
    };
    let till = tokio::select! {
        biased;
        opened = tills::open(location, network, Mark::START, None) => till.insert(opened?),
        never = meanwhile => match never {},
    };
    let report = tills::report_archives(till);
    tokio::select! {
        error = till.failure() => Err(error.into()),
        never = report => match never {},
    }
}

async fn warn_if_cut_off(network: &Arc<Network>) {
    if Inquirer::new(network.clone()).reach_an_archive().await.is_err() {
        eprintln!("{}", tills::CUT_OFF);
    }
}

fn show(args: &Args, network: &Network, request: &PaymentRequest, state: RequestState) {
    let (uri, amount, reference) =
        (request.to_uri(network), network.currency().format(request.amount), request.reference);
    let left_s = request.expires_at.since(SystemClock.now()).as_secs_f64().round();
    let (name, id, text) = match state {
        RequestState::Open => {
            ("open", None, format!("{uri}\n{amount} for {reference:?}, within {left_s} s."))
        }
        RequestState::Paid(id) => {
            ("paid", Some(id), format!("{reference:?} is paid: {amount}, and that is final.\n  id  {id}"))
        }
        RequestState::Expired => ("expired", None, format!("{reference:?} has expired unpaid.")),
    };
    let json = json!({
        "uri": uri, "payee": request.payee, "amount": request.amount, "currency": network.currency().code,
        "reference": String::from_utf8_lossy(reference.as_bytes()), "expires_at": request.expires_at, "state": name, "id": id,
    });
    println!("{}", if args.json { json.to_string() } else { text });
}
