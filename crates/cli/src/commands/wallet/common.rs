//! What every `tallyline wallet` command is told, and how it shows a payment.

use anyhow::Result;
use serde_json::{Value, json};
use tallyline_protocol::{PayBack, PaymentId, Terms};
use tallyline_wallet::{OutgoingPayment, Wallet, WalletOptions};

use crate::wallets::WalletLocation;

#[derive(clap::Args)]
pub struct CommonArgs {
    #[command(flatten)]
    pub(super) location: WalletLocation,
    /// Print the result as JSON, one line for each payment
    #[arg(long)]
    pub(super) json: bool,
}

pub(super) fn describe(id: PaymentId, terms: &Terms) -> Value {
    json!({
        "id": id, "payer": terms.payer.to_string(), "payee": terms.payee.to_string(), "offset": terms.offset,
        "amount": terms.amount, "reference": terms.reference, "issued_at": terms.issued_at,
        "pays_back": PayBack::from_reference(&terms.reference).map(|pay_back| pay_back.original),
    })
}

pub(super) fn purpose(terms: &Terms) -> String {
    match PayBack::from_reference(&terms.reference) {
        Some(pay_back) => format!(", which claims to pay back {}", pay_back.original),
        None if terms.reference.as_bytes().is_empty() => String::new(),
        None => format!(" for {:?}", terms.reference),
    }
}

impl CommonArgs {
    /// Opens the wallet without sending anything.
    pub(super) async fn look(&self) -> Result<Wallet> {
        self.location
            .open(&self.location.network()?, WalletOptions { resume: false, ..WalletOptions::default() })
            .await
    }

    pub(super) fn show(&self, wallet: &Wallet, outgoing: &OutgoingPayment) {
        let (id, terms, state) = (outgoing.id, &outgoing.payment.terms, outgoing.state);
        let mut json = describe(id, terms);
        json["state"] = json!(state);
        let amount = wallet.network().currency().format(terms.amount);
        let what = match terms.is_self_payment() {
            true => format!("a cancel of {amount}: {}", json["state"].as_str().unwrap_or_default()),
            false => format!("{amount} to {}{}: {state}", terms.payee, purpose(terms)),
        };
        self.print(json, format!("{id}\n  {what}"));
    }

    pub(super) fn print(&self, json: Value, text: String) {
        println!("{}", if self.json { json.to_string() } else { text });
    }
}
