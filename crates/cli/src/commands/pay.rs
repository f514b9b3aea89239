//! `tallyline pay`: pays from a wallet, and verifies the receipt.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use serde_json::json;
use tallyline_protocol::{
    Amount, Network, PROMISED, PayBack, PaymentId, PaymentRequest, Reference, Timestamp,
};
use tallyline_service::{Clock, SystemClock, write_atomic};
use tallyline_wallet::{Declined, Error, Fate, Wait, Wallet};

use crate::exit::Usage;
use crate::wallets::{RouteArgs, WalletLocation};

/// Whoever has waited this long may soon press Ctrl-C, and pay again.
const LONG_WAIT: Duration = Duration::from_secs(2);
/// All that an archive which hangs can add to a command. The payment has been shown by then.
const HAND_OVER: Duration = Duration::from_millis(500);
/// Once one archive has the receipt, no other keeps a payment that was in time beyond this age. That leaves time to start and to exit.
const LEAVE_BY: Duration = Duration::from_millis(850);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline pay --dir net --from alice --to bob --amount 100 --receipt paid.receipt
  tallyline pay --dir net --from alice --request 'tallyline:tl1qqqj2q7x…?amount=1250&…'
  tallyline pay --network network.toml --wallet mine --to tl1qqqj2q7x… --amount 250 --reference invoice-17

With --reference or --request, running the same command again shows the same payment and never makes a second.
A time-out is not a failure to pay: the payment is saved, and may still go through. With --json it prints `\"error\": \"timed_out\"`.
A bill is signed only once the wallet's earlier payments have their votes. If that takes too long, it prints `\"error\": \"not_signed\"`.")]
pub struct Args {
    /// The payee: an address such as tl1qqqj2q7x…, or the name of a devnet wallet
    #[arg(long, required_unless_present = "request", requires = "amount")]
    to: Option<String>,
    /// How much, in minor units
    #[arg(long, value_parser = crate::typed::amount)]
    amount: Option<u64>,
    /// What it is for, in at most 36 bytes. Everyone can read it
    #[arg(long, value_parser = name_of_a_bill)]
    reference: Option<Reference>,
    /// A till's payment request, which gives all three. It is refused once it has expired
    #[arg(long, value_name = "URI", conflicts_with_all = ["to", "amount", "reference"])]
    request: Option<String>,
    #[command(flatten)]
    paying: Paying,
}

/// The options of a command that makes one payment.
#[derive(clap::Args)]
pub struct Paying {
    #[command(flatten)]
    pub location: WalletLocation,
    /// Write the receipt to this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    pub sending: RouteArgs,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(Args { to, amount, reference, request, paying }: Args) -> Result<()> {
    let network = paying.location.network()?;
    let read =
        |uri: String| PaymentRequest::from_uri(&network, &uri).map_err(|error| Usage(error.to_string()));
    let (request, payee) =
        (request.map(read).transpose()?, to.as_ref().map(|to| paying.location.account(to)).transpose()?);
    let wallet = paying.location.open(&network, paying.sending.options(&network)).await?;
    let began = (SystemClock.now(), Instant::now());
    let id = match (request, payee.zip(amount)) {
        (Some(request), _) => wallet.begin_request(&request).await,
        (None, bill) => {
            let (payee, amount) = bill.expect("clap requires one or the other");
            wallet.begin(payee, Amount(amount), reference.unwrap_or(Reference::EMPTY)).await
        }
    };
    if let Err(Error::Declined(Declined::Waiting(Wait::Payment(earlier)))) = id
        && let Some(refusal) = wallet.bank_refusal(earlier).await
    {
        eprintln!("Validators refuse the earlier payment {earlier} for now: {refusal}.");
    }
    let id = id.map_err(|error| paying.not_signed(&network, error))?;
    paying.finish(&network, &wallet, id, began, to).await
}

impl Paying {
    /// Reports why a payment was not begun.
    pub fn not_signed(&self, network: &Network, error: Error) -> anyhow::Error {
        if self.json && matches!(error, Error::Declined(Declined::Waiting(_))) {
            println!("{}", json!({"error": "not_signed"}));
        }
        explain(network, error)
    }

    /// Waits for the receipt of a payment that has been begun, and shows it. `to` is what the user called the payee.
    pub async fn finish(
        &self,
        network: &Network,
        wallet: &Wallet,
        id: PaymentId,
        (began_at, began): (Timestamp, Instant),
        to: Option<String>,
    ) -> Result<()> {
        let paid = tokio::select! {
            biased;
            never = warn_of_a_long_wait(id) => match never {},
            paid = wallet.receipt_within(id, self.sending.patience()) => paid,
        };
        if let Err(Error::TimedOut { id, .. }) = paid
            && let Some(refusal) = wallet.bank_refusal(id).await
        {
            eprintln!("Validators refuse it for now: {refusal}.");
        }
        if let (true, Err(Error::TimedOut { id, state })) = (self.json, &paid) {
            println!("{}", json!({"error": "timed_out", "id": id, "state": state}));
        }
        let paid = paid.map_err(|error| match error {
            Error::Dead(_) => anyhow!("payment {id} is dead: {error}"),
            error => explain(network, error),
        })?;
        let (id, terms, sway) =
            (paid.confirmation.id(), paid.receipt.payment().terms, paid.confirmation.sway());
        let (votes, validators) = (paid.receipt.0.votes().count(), network.quorum().validators());
        let (elapsed_ms, pay_back) =
            (began.elapsed().as_secs_f64() * 1e3, PayBack::from_reference(&terms.reference));
        if self.json {
            let mut result = json!({
                "id": id, "state": "confirmed", "payer": terms.payer, "payee": terms.payee, "amount": terms.amount, "votes": votes,
                "timestamp": paid.confirmation.timestamp(), "min": sway.min, "max": sway.max, "elapsed_ms": elapsed_ms,
            });
            if let Some(PayBack { original, number }) = pay_back {
                (result["pays_back"], result["number"]) = (json!(original), json!(number));
            }
            println!("{result}");
        } else {
            let (amount, to) =
                (network.currency().format(terms.amount), to.unwrap_or_else(|| terms.payee.to_string()));
            let verb = if pay_back.is_some() { "Paid back" } else { "Paid" };
            if terms.issued_at < began_at {
                println!("This bill already has its payment of {amount} to {to}. It is final.");
            } else {
                println!("{verb} {amount} to {to} in {elapsed_ms:.0} ms. It is final.");
            }
            println!("  id     {id}\n  votes  {votes} of {validators}, verified");
        }
        if let Some(path) = &self.receipt {
            write_atomic(path, Fate::Paid(paid).proof().encode(network)).with_context(|| {
                format!(
                    "the payment is final, but {} was not written; use `tallyline wallet proof`",
                    path.display()
                )
            })?;
        }
        let age = began.elapsed();
        let hurry = if age < PROMISED { LEAVE_BY.saturating_sub(age) } else { HAND_OVER };
        if !wallet.hand_over_receipts_in_a_hurry(HAND_OVER, hurry).await {
            eprintln!(
                "Not every archive has the receipt yet. The next payment offers it again, and so does `tallyline wallet resume`."
            );
        }
        Ok(())
    }
}

/// Shows amounts in the network's currency, and after a time-out says how to find out without paying twice.
pub fn explain(network: &Network, error: Error) -> anyhow::Error {
    let money = |amount| network.currency().format(amount);
    match error {
        Error::TimedOut { .. } => {
            anyhow!(
                "timed out: {error}. It is saved, and `tallyline wallet resume` sends it again and tells how it ends"
            )
        }
        Error::Declined(Declined::Waiting(Wait::Payment(_) | Wait::Postdated(_))) => {
            anyhow!("{error}. See `tallyline wallet list`, `resume` and `cancel`")
        }
        Error::Declined(Declined::Insufficient { spendable }) => {
            anyhow!("only {} can be spent; retry once the account has more", money(spendable))
        }
        Error::Declined(Declined::TooMuch { left }) => {
            anyhow!("only {} of the payment is left to pay back", money(left))
        }
        Error::RequestTaken(amount) => {
            anyhow!("the till already has a request with this reference, for {}", money(amount))
        }
        error => error.into(),
    }
}

async fn warn_of_a_long_wait(id: PaymentId) -> Infallible {
    tokio::time::sleep(LONG_WAIT).await;
    eprintln!(
        "No receipt yet. Payment {id} is saved, and Ctrl-C does not call it off: the wallet sends it again."
    );
    std::future::pending().await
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
