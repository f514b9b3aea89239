//! `tallyline request`: opens a payment request at a till, and tells how it ends.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use qrcode::QrCode;
use qrcode::render::{svg, unicode};
use serde_json::json;
use tallyline_protocol::{Amount, Network, PaymentId, PaymentRequest};
use tallyline_service::{Clock, SystemClock, write_atomic};
use tallyline_wallet::{Error, Inquirer, Mark, RequestState, Requests, Till};

use super::pay::explain;
use crate::exit::Usage;
use crate::tills;
use crate::wallets::WalletLocation;

#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "Examples:
  tallyline request --dir net --name bob --amount 1250 --reference order-17 --wait && ship
  tallyline request --dir net --name bob --amount 1250 --reference order-18 --json

The payment's reference is yours with a random ending, such as `order-17.k3vq7zj2m5xwd`, so that no earlier payment can
have it. Running the same command again opens nothing new, and shows the `state`.

A request ends once and for good: `paid`, by the first payment of the right amount that the validators signed before the
expiry, whenever the till hears of it, or else `expired`, once an archive has shown that there was none. A till that is
from a backup says `undecided` if it may have given another answer. The till runs in `request --wait` or in `wallet watch`.
While it runs, it also pays back, once, each payment that names a request but comes late, twice or in the wrong amount."
)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    location: WalletLocation,
    /// How much, in minor units
    #[arg(long, required = true, value_parser = clap::value_parser!(u64).range(1..))]
    amount: Option<u64>,
    /// Your label for the sale, such as an order's number. Everyone can read it, unless it has over 22 bytes and is hashed
    #[arg(long, required = true)]
    reference: Option<String>,
    /// How long it can be paid for
    #[arg(long, default_value_t = 300)]
    expires_in_s: u32,
    /// Wait for the outcome, and run the till if nothing else does. Exits with 0 only if the request is paid
    #[arg(long)]
    wait: bool,
    /// From now on, keep the till's requests in this folder too. On another disk, it keeps their outcomes through a restore
    #[arg(long, value_name = "FOLDER")]
    mirror: Option<PathBuf>,
    /// Write the QR code to this file, as SVG
    #[arg(long, value_name = "FILE")]
    qr: Option<PathBuf>,
    /// Print the request as JSON, and again when --wait has its outcome
    #[arg(long)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// End a request that the till has left undecided, by your own records
    Settle(SettleArgs),
}

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline request settle --dir net --name bob --reference order-17 --paid-by 5f1c…
  tallyline request settle --dir net --name bob --reference order-17 --expired

A till that may be on an old disk cannot always tell whether it has called a request paid. It then keeps the money, and
`tallyline request` lists the payments that wait. Say whether the sale was made. When the till next runs, it pays back the rest.")]
struct SettleArgs {
    #[command(flatten)]
    location: WalletLocation,
    /// The request's label, or its whole reference
    #[arg(long)]
    reference: String,
    /// The sale was made, for this payment
    #[arg(long, value_name = "ID", required_unless_present = "expired")]
    paid_by: Option<PaymentId>,
    /// There was no sale
    #[arg(long, conflicts_with = "paid_by")]
    expired: bool,
    /// Print the request as JSON
    #[arg(long)]
    json: bool,
}

/// A request, and how to print it.
struct Screen<'a> {
    network: &'a Network,
    requests: &'a Requests,
    request: PaymentRequest,
    label: &'a str,
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    if let Some(Command::Settle(args)) = args.command {
        return settle(args).await;
    }
    let (amount, label) = args.amount.zip(args.reference.as_deref()).expect("clap requires both");
    let network = args.location.network()?;
    let requests = tills::requests(&args.location, &network)?;
    args.mirror.as_deref().map(|folder| requests.mirror_to(folder)).transpose()?;
    // A till that is running before the request is opened needs only a receipt to call it paid.
    let mut till = None;
    if args.wait && matches!(requests.find(label).await, Err(Error::UnknownRequest)) {
        till = tills::open(&args.location, &network, Mark::START, Some(Instant::now())).await.ok();
    }
    let expires_in = Duration::from_secs(args.expires_in_s.into());
    let request = match requests.open(Amount(amount), label, expires_in).await {
        Err(Error::Request(_)) => {
            return Err(Usage("a request's reference must be text, and cannot be empty".to_owned()).into());
        }
        request => request.map_err(|error| explain(&network, error))?,
    };
    let code = QrCode::new(request.to_uri(&network))?;
    if let Some(path) = &args.qr {
        write_atomic(path, code.render::<svg::Color>().build())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let mut state = requests.state(request.reference).await?;
    if state == RequestState::Open && !args.json {
        // Black on white, whatever the terminal's own colours are.
        let picture = code.render::<unicode::Dense1x2>().build();
        picture.lines().for_each(|line| println!("\x1b[30;107m{line}\x1b[0m"));
    }
    let screen = Screen { network: &network, requests: &requests, request, label, json: args.json };
    screen.show(state).await?;
    if state == RequestState::Open && args.wait {
        state = tokio::select! {
            outcome = requests.outcome(request.reference) => outcome?,
            Err(error) = run_till(&args.location, &network, &mut till) => return Err(error),
        };
        screen.show(state).await?;
    } else if state == RequestState::Open {
        eprintln!("To hear of its payment at once, keep `tallyline wallet watch` running, or add --wait.");
        warn_if_cut_off(&network).await;
    }
    if let Some(till) = till {
        tills::close(till).await;
    }
    match state {
        RequestState::Expired if args.wait => {
            bail!("the request has expired; the till pays back what comes late for it, when it next runs")
        }
        RequestState::Undecided if args.wait => bail!("the request is undecided"),
        _ => Ok(()),
    }
}

async fn settle(args: SettleArgs) -> Result<()> {
    let network = args.location.network()?;
    let requests = tills::requests(&args.location, &network)?;
    let request = requests.find(&args.reference).await?;
    let state = requests.settle(request.reference, args.paid_by).await?;
    Screen { network: &network, requests: &requests, request, label: &args.reference, json: args.json }
        .show(state)
        .await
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
    let till = match till {
        Some(till) => till,
        None => tokio::select! {
            biased;
            opened = tills::open(location, network, Mark::START, None) => till.insert(opened?),
            never = meanwhile => match never {},
        },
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

impl Screen<'_> {
    async fn show(&self, state: RequestState) -> Result<()> {
        let Self { network, request, label, .. } = *self;
        let (uri, amount, reference) =
            (request.to_uri(network), network.currency().format(request.amount), request.reference);
        let left_s = request.expires_at.since(SystemClock.now()).as_secs_f64();
        let (name, id, mut text) = match state {
            RequestState::Open if left_s == 0.0 => (
                "open",
                None,
                format!(
                    "{reference:?} is past its expiry, and waits for the network to show whether it was paid."
                ),
            ),
            RequestState::Open => {
                ("open", None, format!("{uri}\n{amount} for {reference:?}, within {left_s:.0} s."))
            }
            RequestState::Undecided => (
                "undecided",
                None,
                format!(
                    "{reference:?} is undecided. Ask again once every archive is up, or end it with `tallyline request settle`."
                ),
            ),
            RequestState::Paid(id) => {
                ("paid", Some(id), format!("{reference:?} is paid: {amount}, and that is final.\n  id  {id}"))
            }
            RequestState::Expired => ("expired", None, format!("{reference:?} has expired unpaid.")),
        };
        let undecided = self.requests.undecided_payments(reference).await?;
        undecided.iter().for_each(|id| text += &format!("\n  kept until the request is settled  {id}"));
        let json = json!({
            "uri": uri, "payee": request.payee, "amount": request.amount, "currency": network.currency().code,
            "label": label, "reference": String::from_utf8_lossy(reference.as_bytes()), "expires_at": request.expires_at,
            "state": name, "id": id, "undecided": undecided,
        });
        println!("{}", if self.json { json.to_string() } else { text });
        Ok(())
    }
}
