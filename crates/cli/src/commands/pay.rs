//! `tallyline pay`: pays from a wallet, and verifies the receipt.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde_json::json;
use tallyline_paperwork::dates;
use tallyline_protocol::{Amount, MAX_LIFETIME, PaymentRequest, Reference, Timestamp};
use tallyline_wallet::{Bill, LEAST_LIFETIME, PaymentState};

use super::batch::{self, Files, Options};
use super::paying::{Paying, time_to_linger};
use super::untold::Untold;
use crate::exit::Usage;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline pay --dir net --from alice --to bob --amount 100 --receipt paid.receipt
  tallyline pay --dir net --from alice --request 'tallyline:tl1qqqj2q7x…?amount=1250&…'
  tallyline pay --network network.toml --wallet mine --to tl1qqqj2q7x… --amount 250 --reference invoice-17
  tallyline pay --dir net --from alice --batch wages.csv --total 126250 --report paid.csv
  tallyline pay --dir net --from alice --batch pain001.xml --directory ibans.csv --report pain002.xml

With --reference, --request or --batch, running the same command again shows the same payment and never makes a second.
If that payment has been paid back in full, it prints `\"error\": \"returned\"`. A bill that is still due then needs a new reference.
Without either, it pays anew, unless an equal payment is still on its way: then it finishes that one.
If an equal one is final, and its command was cut short, it prints `\"error\": \"repeated\"` until `tallyline wallet resume` has shown that payment.
A time-out is not a failure to pay: the payment is saved, and may go through until its deadline. With --json it prints `\"error\": \"timed_out\"`.
A bill is signed only once the wallet's earlier payments have ended. If that takes too long, it prints `\"error\": \"not_signed\"`.
A bill is called unpaid only once most archives show that no other device has paid it. Otherwise it prints `\"error\": \"unknown\"`: run it again.
A payment that misses the deadline of --within-s, or of its request, prints `\"error\": \"dead\"`, and is not made again.")]
pub struct Args {
    /// The payee: an address such as tl1qqqj2q7x…, or the name of a devnet wallet
    #[arg(long, required_unless_present_any = ["request", "batch"], requires = "amount")]
    to: Option<String>,
    /// How much, in minor units
    #[arg(long, value_parser = crate::typed::amount)]
    amount: Option<u64>,
    /// What it is for, in at most 90 bytes. Every member can read it, and on an open network anyone
    #[arg(long, value_parser = name_of_a_bill)]
    reference: Option<Reference>,
    /// A till's payment request, which gives all three. It is refused once it has expired
    #[arg(long, value_name = "URI", conflicts_with_all = ["to", "amount", "reference"])]
    request: Option<String>,
    /// The payment's deadline, from 5 to 3600. If it misses that, --receipt gets its proof of death [default: an hour]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u64).range(LEAST_LIFETIME.as_secs()..=MAX_LIFETIME.as_secs()))]
    within_s: Option<u64>,
    /// A CSV file (address,amount_minor,reference; or amount_eur, in decimals) or a pain.001, of at most a million payments and 512 MiB. All of it is checked,
    /// and then each payment is made once
    #[arg(long, value_name = "FILE", conflicts_with_all = ["to", "amount", "reference", "request", "receipt"])]
    batch: Option<PathBuf>,
    /// Write what became of each of the batch's payments: as CSV, or as a pain.002 if the name ends in .xml
    #[arg(long, value_name = "OUT", requires = "batch")]
    report: Option<PathBuf>,
    /// A CSV file (iban,address), for a batch that names IBANs
    #[arg(long, value_name = "FILE", requires = "batch")]
    directory: Option<PathBuf>,
    /// Refuse the batch unless its amounts add up to this, in minor units
    #[arg(long, value_name = "N", requires = "batch", value_parser = crate::typed::amount)]
    total: Option<u64>,
    /// When the batch was first prepared, such as 2027-01-31T16:00:00+01:00. A batch is refused if a row may repeat a payment
    /// to its payee in other words, and with this only payments from then on count [default: those of the last five days]
    #[arg(long, value_name = "TIME", requires = "batch", value_parser = |text: &str| dates::span(text).map(|it| it.start))]
    new_since: Option<Timestamp>,
    /// The batch is a new export of bills that are paid, so count those payments. The refusal gives the code, which fits one file
    #[arg(long, value_name = "CODE", requires = "batch")]
    same_bills: Option<String>,
    #[command(flatten)]
    paying: Paying,
}

impl Args {
    pub fn threads(&self) -> usize {
        if self.batch.is_some() { 4 } else { 1 }
    }
}

pub async fn run(args: Args) -> Result<()> {
    let Args {
        to,
        amount,
        reference,
        request,
        within_s,
        batch,
        report,
        directory,
        total,
        new_since,
        same_bills,
        paying,
    } = args;
    if let Some(batch) = batch {
        let options = Options { within: within_s.map(Duration::from_secs), total, new_since, same_bills };
        return batch::run(&paying, Files { batch, directory, report }, options).await;
    }
    let (started, network) = (Instant::now(), paying.location.network()?);
    let read =
        |uri: String| PaymentRequest::from_uri(&network, &uri).map_err(|error| Usage(error.to_string()));
    let (request, payee) =
        (request.map(read).transpose()?, to.as_ref().map(|to| paying.location.account(to)).transpose()?);
    let bill = request.as_ref().map(Bill::from).unwrap_or_else(|| {
        let (payee, amount) = payee.zip(amount).expect("clap requires one or the other");
        Bill::new(payee, Amount(amount), reference.unwrap_or(Reference::EMPTY))
    });
    let (wallet, within) = (paying.open(&network).await?, within_s.map(Duration::from_secs));
    let began = Instant::now();
    let untold = Untold::of(&paying.location.folder(), &bill);
    if let Some(untold) = &untold {
        match untold.payment(&wallet)? {
            None => untold.write(&wallet)?,
            Some(earlier) if earlier.state == PaymentState::Confirmed => {
                if paying.json {
                    println!("{}", json!({"error": "repeated", "id": earlier.id}));
                }
                bail!(
                    "equal payment {} is final, and its command was cut short, so no second was made. For a new bill, give a --reference, or run `tallyline wallet resume` first",
                    earlier.id
                );
            }
            Some(_) => {}
        }
    }
    let pending = wallet.start(Bill { within, finishes_equal: true, ..bill }).await;
    let outcome =
        paying.finish(&wallet, pending, within, began, to).await.and_then(|()| crate::output::check());
    match untold {
        // A kill after the note has gone leaves no sign, so nothing that takes time may follow that.
        Some(untold) if outcome.is_ok() => {
            tallyline_service::amendments::finish_canvasses(time_to_linger(started));
            untold.remove();
            crate::exit::now(0)
        }
        Some(untold) if matches!(untold.payment(&wallet), Ok(None)) => untold.remove(),
        _ => {}
    }
    outcome
}

/// A wallet takes an empty reference for none, and would pay again on every run.
fn name_of_a_bill(text: &str) -> Result<Reference, String> {
    if text.is_empty() {
        Err("it is empty; leave it out to pay anew on every run".to_owned())
    } else {
        reference(text)
    }
}

pub fn reference(text: &str) -> Result<Reference, String> {
    Reference::new(text.as_bytes()).ok_or_else(|| format!("it is longer than {} bytes", Reference::MAX_BYTES))
}
