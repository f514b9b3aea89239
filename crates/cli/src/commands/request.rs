//! `tallyline request`: opens a payment request at a till, and tells how it ends.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use qrcode::QrCode;
use qrcode::render::{svg, unicode};
use serde_json::json;
use tallyline_protocol::{Amount, Network, PROMISED, PaymentRequest, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{Error, Inquirer, Mark, RequestState, Standing, Till};
use tokio::time::timeout;

use super::paying::explain;
use crate::exit::Usage;
use crate::result_file::{Kind, ResultFile};
use crate::tills;
use crate::wallets::WalletLocation;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline request --dir net --name bob --amount 1250 --reference order-17 --wait && ship
  tallyline request --dir net --name bob --amount 1250 --reference order-18 --json

The payment's reference is your label, then the expiry, the lifetime and an ending that no payer can guess. Running the same
command again opens nothing new, and shows the `state`. Never use a label for a second sale, even at another till.

The order is `paid` once the till has the receipt of a payment that fits, and `returned` says how much of that has gone back,
or is null if too few archives answered. An order stays `paid` after a refund, even of all of it, and --wait still exits with 0.
`payments` lists those that the till knows of. If it is paid twice, the shop keeps one of them, so refund it with `refund --sale`.
If another till's code for the label outlives this one and is paid, this one stays unpaid, and `sale_paid` is true.
The request has `expired` once most archives have signed that nothing can pay it. If that takes long, a warning says why,
as does `holdup` in the JSON.

The till runs in `request --wait` or in `wallet watch`. While it runs with the account's key, it also pays back, once,
each payment that names a request but comes late, twice or in the wrong amount.")]
pub struct Args {
    #[command(flatten)]
    location: WalletLocation,
    /// How much, in minor units
    #[arg(long, value_parser = crate::typed::amount)]
    amount: u64,
    /// Your label for the sale, such as an order's number. Whoever sees the payment can read it, unless it has over 40 bytes and is hashed
    #[arg(long)]
    reference: String,
    /// How long it can be paid for
    #[arg(long, default_value_t = 300)]
    expires_in_s: u32,
    /// When that time ends, in microseconds since 1970. The same command then makes the same request at any till, even after a
    /// lost disk. Another time asks anew for the same order
    #[arg(long, value_name = "TIME")]
    expires_at: Option<u64>,
    /// Wait for the outcome, and run the till if nothing else does. Exits with 0 only if the sale is paid
    #[arg(long)]
    wait: bool,
    /// Write the QR code to this file, as SVG
    #[arg(long, value_name = "FILE")]
    qr: Option<PathBuf>,
    /// Print the request as JSON, and again when --wait has its outcome
    #[arg(long)]
    json: bool,
}

/// A request, and how to print it.
struct Screen<'a> {
    network: &'a Network,
    request: PaymentRequest,
    label: &'a str,
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let (amount, label) = (args.amount, &*args.reference);
    let network = args.location.network()?;
    let mut till = if args.wait { open_if_free(&args.location, &network).await? } else { None };
    let requests = match &till {
        Some(till) => till.requests().clone(),
        None => tills::requests(&args.location, &network)?,
    };
    let expires_in = Duration::from_secs(args.expires_in_s.into());
    let opened = match args.expires_at {
        Some(time) => requests.open_until(Amount(amount), label, Timestamp(time), expires_in).await,
        None => requests.open(Amount(amount), label, expires_in).await,
    };
    let request = match opened {
        Err(Error::Request(_)) => {
            return Err(Usage("a request's reference must be text, and cannot be empty".to_owned()).into());
        }
        request => request.map_err(|error| explain(&network, error))?,
    };
    let code = QrCode::new(request.to_uri(&network))?;
    if let Some(path) = &args.qr {
        ResultFile::write_to(path, Kind::QrCode, code.render::<svg::Color>().build().as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if till.is_some() {
        let _or_the_archives_are_asked = timeout(2 * PROMISED, requests.abreast()).await;
    }
    let mut standing = requests.standing_once_opened(request.reference).await?;
    let mut state = standing.state;
    if state == RequestState::Open && !standing.is_sale_paid() && !args.json {
        // Black on white, whatever the terminal's own colours are.
        let picture = code.render::<unicode::Dense1x2>().build();
        picture.lines().for_each(|line| println!("\x1b[30;107m{line}\x1b[0m"));
    }
    let screen = Screen { network: &network, request, label, json: args.json };
    screen.show(&standing);
    if state == RequestState::Open && !standing.is_sale_paid() && args.wait {
        standing = tokio::select! {
            standing = requests.await_standing(request.reference, Duration::MAX) => standing?,
            Err(error) = run_till(&args.location, &network, &mut till) => return Err(error),
        };
        state = standing.state;
        screen.show(&standing);
    } else if state == RequestState::Open && !standing.is_sale_paid() {
        eprintln!("To hear of its payment at once, keep `tallyline wallet watch` running, or add --wait.");
        warn_if_cut_off(&network).await;
    }
    if let Some(till) = till {
        tills::close(till).await;
    }
    match state {
        _ if standing.is_sale_paid() && state != RequestState::GivenUp => Ok(()),
        RequestState::Expired if args.wait => {
            bail!("the request has expired; the till pays back what comes late for it, when it next runs")
        }
        RequestState::GivenUp if args.wait => bail!("the sale was given up; use another label"),
        RequestState::Unknown if args.wait => bail!("the request is not known to have been paid"),
        _ => Ok(()),
    }
}

/// The till, unless another process has it open.
async fn open_if_free(location: &WalletLocation, network: &Arc<Network>) -> Result<Option<Till>> {
    match tills::open(location, network, Mark::START, Some(Instant::now())).await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::InUse(_))) => Ok(None),
        till => till.map(Some),
    }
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
    fn show(&self, standing: &Standing) {
        let &Standing { state, returned, holdup, ref payments, .. } = standing;
        let Self { network, request, label, .. } = *self;
        let (uri, amount, reference) =
            (request.to_uri(network), network.currency().format(request.amount), request.reference);
        let left_s = request.expires_at.since(SystemClock.now()).as_secs_f64();
        let remark = match (returned, holdup) {
            (_, Some(holdup)) if !standing.is_sale_paid() => format!("\nThis till may be behind: {holdup}."),
            (Some(Amount(0)), _) => String::new(),
            (Some(returned), _) => format!(" {} has gone back.", network.currency().format(returned)),
            (None, _) => " Too few archives answered to tell whether any of it has gone back.".to_owned(),
        };
        let payment = String::from_iter(payments.iter().map(|it| format!("\n  id  {}", it.id)));
        let text = match state {
            RequestState::Paid => {
                format!("{reference:?} is paid: {amount}, and that is final.{remark}{payment}")
            }
            RequestState::GivenUp => format!("{reference:?} was given up.{remark}"),
            _ if standing.is_sale_paid() => {
                format!("Another code has paid {label:?}: {amount}, and that is final.{remark}{payment}")
            }
            RequestState::Open if left_s == 0.0 => {
                format!("{reference:?} is past its expiry, and waits for the archives to show how it ended.")
            }
            RequestState::Open => format!("{uri}\n{amount} for {reference:?}, within {left_s:.0} s.{remark}"),
            RequestState::Expired => format!("{reference:?} has expired unpaid.{remark}"),
            RequestState::Unknown => format!(
                "{reference:?} is past its expiry. The archives have lost that time, so only a payer's receipt can show that it was paid."
            ),
        };
        let json = json!({
            "uri": uri, "payee": request.payee, "amount": request.amount, "currency": network.currency().code,
            "label": label, "reference": String::from_utf8_lossy(reference.as_bytes()), "expires_at": request.expires_at,
            "state": state.name(), "sale_paid": standing.is_sale_paid(), "payments": payments, "returned": returned,
            "holdup": holdup.map(|it| it.to_string()),
        });
        println!("{}", if self.json { json.to_string() } else { text });
    }
}
