//! `tallyline refund`: pays back all or part of a payment that was received.

use std::time::Instant;

use anyhow::Result;
use tallyline_protocol::{Amount, PayBack, PaymentId, Reference};
use tallyline_wallet::{Error, Paid, Pending, Refund, Requests, Wallet};

use super::paying::Paying;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline refund --dir net --name bob --payment 5f1c…
  tallyline refund --dir net --name bob --sale order-17 --amount 250 --number 1

A refund is a payment to the original's payer, whose reference names the original. Together, a payment's refunds never exceed it.
With --number, running the same command again shows the same refund and never makes a second.
Without it, an amount that has been refunded already is refused, since the command may be a retry.
With --sale, a duplicate payment goes back first. If one of two payments has been refunded in full, name the other with --payment.")]
pub struct Args {
    #[command(flatten)]
    paying: Paying,
    /// The id of the payment that was received
    #[arg(long, value_name = "ID", required_unless_present = "sale")]
    payment: Option<PaymentId>,
    /// Or the label of a sale that this wallet's till has opened
    #[arg(long, value_name = "LABEL", conflicts_with = "payment")]
    sale: Option<String>,
    /// How much, in minor units [default: all that has not been paid back]
    #[arg(long, value_parser = crate::typed::amount)]
    amount: Option<u64>,
    /// Which of the payment's refunds this is [default: an unfinished one of the same amount, or else the next]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    number: Option<u16>,
}

pub async fn run(args: Args) -> Result<()> {
    let network = args.paying.location.network()?;
    let wallet = args.paying.open(&network).await?;
    let began = Instant::now();
    let (requests, shared) =
        (Requests::new(args.paying.location.till(), network.clone(), wallet.account()), wallet.clone());
    requests.use_wallet(move || std::future::ready(Ok(shared.clone())));
    let pending = async {
        let id = match (args.payment, &args.sale) {
            (Some(id), _) => id,
            (None, label) => {
                let label = label.as_deref().expect("one of the two is required");
                requests.payment_to_refund(&wallet, label).await?
            }
        };
        start(&wallet, &requests, id, Refund { amount: args.amount.map(Amount), number: args.number }).await
    };
    match pending.await {
        Ok((_, pending)) => args.paying.finish(&wallet, pending, None, began, None).await,
        Err(error) => Err(args.paying.report_failure(&wallet, error).await),
    }
}

/// Starts a merchant's refund of the payment `id`, whose receipt it returns too.
pub async fn start(
    wallet: &Wallet,
    requests: &Requests,
    id: PaymentId,
    refund: Refund,
) -> Result<(Paid, Pending), Error> {
    // Until the wallet has the task, no failure says whether the refund has been made.
    let unknown = |error| match error {
        Error::NoReceipt(_) => error,
        error => Error::Unknown { rival: None, cause: error.into() },
    };
    let original = wallet.fetch_receipt(id).await.map_err(unknown)?;
    let terms = original.receipt.payment().terms;
    let is_all = refund.amount.is_none_or(|amount| amount == terms.amount);
    // A refund that was made while the request was open keeps its number.
    let reference = refund.number.map(|number| PayBack { original: id, number }.reference());
    let is_begun =
        !wallet.payments_for(terms.payer, reference.unwrap_or(Reference::EMPTY)).map_err(unknown)?.is_empty();
    // Returning all of what a request has turned down is the till's own pay-back.
    let pending = if requests.turns_down(&original).await.map_err(unknown)? && is_all && !is_begun {
        wallet.turn_down(&original, refund.amount, Vec::new()).await?
    } else {
        wallet.start_pay_back(&original, refund, Vec::new()).await?
    };
    Ok((original, pending))
}
