//! What the commands that pay have in common: opening the wallet, waiting for a receipt, and explaining a failure.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use serde_json::json;
use tallyline_protocol::{DeathProof, Network, PayBack, ProofFile, Reference};
use tallyline_wallet::{Declined, Error, Fate, Pending, Wait, Wallet, WalletOptions};
pub use tallyline_wallet::{HAND_OVER, time_to_linger};

use crate::result_file::{Kind, ResultFile};
use crate::wallets::{RouteArgs, WalletLocation};

/// Whoever has waited this long may soon press Ctrl-C, and pay again.
const LONG_WAIT: Duration = Duration::from_secs(2);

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
    pub json: bool,
}

impl Paying {
    /// Opens the wallet without sending anything, so that a payment which this command repeats is still open when it is looked for.
    pub async fn open(&self, network: &Arc<Network>) -> Result<Wallet> {
        self.receipt.as_deref().map(|name| ResultFile::claim(name, Kind::Outcome)).transpose()?;
        let options = WalletOptions { resume: false, ..self.sending.options(network) };
        self.location.open(network, options).await
    }

    /// Waits for a bill's receipt, and shows it. `within` is its deadline, and `to` is what the user called the payee.
    pub async fn finish(
        &self,
        wallet: &Wallet,
        pending: Pending,
        within: Option<Duration>,
        began: Instant,
        to: Option<String>,
    ) -> Result<()> {
        let network = wallet.network();
        let paying = self.sending.wait_for(&pending, within.unwrap_or_default());
        let paid = tokio::select! {
            biased;
            never = report_long_waits(wallet, &pending) => match never {},
            paid = paying => paid,
        };
        let is_earlier = paid.as_ref().is_ok_and(|paid| !pending.has_signed(paid.confirmation.id()));
        drop(pending);
        let paid = match paid {
            Ok(paid) => paid,
            Err(Error::Dead(proof)) => return Err(self.report_death(network, *proof, within.is_some())),
            Err(error) => return Err(self.report_failure(wallet, error).await),
        };
        let (id, terms, sway) =
            (paid.confirmation.id(), paid.receipt.payment().terms, paid.confirmation.sway());
        let (votes, validators) = (paid.receipt.0.votes().count(), network.quorum().validators());
        let (elapsed_ms, pay_back) =
            (began.elapsed().as_secs_f64() * 1e3, PayBack::from_reference(&terms.reference));
        if is_earlier && terms.reference == Reference::EMPTY {
            eprintln!(
                "An equal payment was still on its way, so this command finished that one, and made no second."
            );
        }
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
            if is_earlier {
                println!("This bill already has its payment of {amount} to {to}. It is final.");
            } else {
                println!("{verb} {amount} to {to} in {elapsed_ms:.0} ms. It is final.");
            }
            println!("  id     {id}\n  votes  {votes} of {validators}, verified");
        }
        if let Some(path) = &self.receipt {
            ResultFile::write_to(path, Kind::Outcome, &Fate::Paid(paid).proof().encode(network))
                .with_context(|| {
                    format!(
                        "the payment is final, but {} was not written; use `tallyline wallet proof`",
                        path.display()
                    )
                })?;
        }
        if !wallet.linger(began).await {
            eprintln!(
                "Not every archive has the receipt yet. The next payment offers it again, and so does `tallyline wallet resume`."
            );
        }
        Ok(())
    }

    fn report_death(&self, network: &Network, proof: DeathProof, has_deadline: bool) -> anyhow::Error {
        let id = proof.payment.id(network);
        if self.json {
            println!("{}", json!({"error": "dead", "id": id, "state": "dead"}));
        }
        let write = |path: &&PathBuf| {
            ResultFile::write_to(path, Kind::Outcome, &ProofFile::Death(proof.clone()).encode(network))
                .is_ok()
        };
        let place = match self.receipt.as_ref().filter(|_| has_deadline).filter(write) {
            Some(path) => format!("The proof of its death is in {}", path.display()),
            None => "`tallyline wallet proof` writes the proof of its death".to_owned(),
        };
        anyhow!("payment {id} is dead: {}. {place}", Error::Dead(Box::new(proof)))
    }

    /// Prints the JSON for a bill that got no receipt, and gives its error.
    pub async fn report_failure(&self, wallet: &Wallet, error: Error) -> anyhow::Error {
        report_any_refusal(wallet, &error).await;
        match error {
            Error::TimedOut { id, state } if self.json => {
                println!("{}", json!({"error": "timed_out", "id": id, "state": state}));
            }
            Error::Unknown { rival, .. } if self.json => {
                println!("{}", json!({"error": "unknown", "id": rival}))
            }
            Error::Declined(
                Declined::Waiting(_) | Declined::TooLate | Declined::NoList | Declined::BankBehind { .. },
            )
            | Error::Archive(_)
                if self.json =>
            {
                println!("{}", json!({"error": "not_signed"}));
            }
            Error::Declined(Declined::Returned(id)) if self.json => {
                println!("{}", json!({"error": "returned", "id": id}))
            }
            Error::Declined(Declined::HistoryLost) if self.json => {
                println!("{}", json!({"error": "history_lost"}))
            }
            Error::Declined(Declined::HeldBack(id)) if self.json => {
                println!("{}", json!({"error": "held_back", "id": id}))
            }
            _ => {}
        }
        explain(wallet.network(), error)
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
        Error::Unknown { rival, cause } => {
            anyhow!("{}. On this device: {}", Error::doubt(rival), explain(network, *cause))
        }
        Error::Declined(Declined::Waiting(Wait::Payment(_))) => {
            anyhow!("{error}. See `tallyline wallet list`, `resume` and `cancel`")
        }
        Error::Declined(Declined::Insufficient { spendable }) => {
            anyhow!("only {} can be spent; retry once the account has more", money(spendable))
        }
        Error::Declined(Declined::BankBehind { spendable }) => anyhow!(
            "the bank is catching up, and may lack some of the account's money; at least {} can be spent. Retry later",
            money(spendable)
        ),
        Error::DailyLimit { spendable, daily_limit } => anyhow!(
            "only {} more can be spent today; the account's daily limit is {}",
            money(spendable),
            money(daily_limit)
        ),
        Error::Declined(Declined::TooMuch { left }) => {
            anyhow!("only {} of the payment is left to pay back", money(left))
        }
        Error::RequestTaken(amount) => {
            anyhow!("the till already has a request with this reference, for {}", money(amount))
        }
        error => error.into(),
    }
}

/// Says why validators refuse the payment that was waited for in vain, if they do.
pub async fn report_any_refusal(wallet: &Wallet, error: &Error) {
    if let Error::TimedOut { id, .. } | Error::Declined(Declined::Waiting(Wait::Payment(id))) = *error
        && let Some(refusal) = wallet.bank_refusal(id).await
    {
        eprintln!("Validators refuse payment {id} for now: {refusal}.");
    }
}

async fn report_long_waits(wallet: &Wallet, pending: &Pending) -> Infallible {
    let (mut reported, mut refused) = (None, None);
    loop {
        tokio::time::sleep(LONG_WAIT).await;
        if let Some(id) = pending.payment()
            && let Some(refusal) = wallet.reported_refusal(id).filter(|&it| refused.replace(it) != Some(it))
        {
            eprintln!(
                "A gateway says that {refusal}. The payment may still go through, and this wallet's later ones wait for it; `tallyline wallet cancel` calls it off."
            );
        }
        let Some(wait) = pending.wait().filter(|&wait| reported.replace(wait) != Some(wait)) else {
            continue;
        };
        match pending.payment() {
            Some(_) => {
                eprintln!("No receipt yet: {wait}. It may still go through, and Ctrl-C does not call it off.")
            }
            // The bill may have a payment all the same: one that is being called off, or another device's.
            None => eprintln!("Waiting to sign: {wait}. Do not take the bill for unpaid meanwhile."),
        }
    }
}
